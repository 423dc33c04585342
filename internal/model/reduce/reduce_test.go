package reduce

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
)

func TestOnlyDecimalTextIsANumber(t *testing.T) {
	var text Number
	for value, want := range map[string]float64{
		"0": 0, "61": 61, "-12.5": -12.5, "+3": 3, ".5": 0.5, "5.": 5, "1e3": 1000, " 7\r\n": 7, "007": 7,
		"0.1": 0.1, "9007199254740993": 1 << 53, "-1.5E-3": -0.0015,
	} {
		if got, ok := text.In([]byte(value)); !ok || got != want {
			t.Errorf("%q is %v, %t", value, got, ok)
		}
	}
	for _, value := range []string{"", " ", "-", ".", "-.", "n/a", "NaN", "inf", "-Infinity", "0x10", "1_000", "1,5", "1.2.3", "12 km", "1e999", "--1", "1 2", "\x00"} {
		if got, ok := text.In([]byte(value)); ok {
			t.Errorf("%q was taken for %v", value, got)
		}
	}
}

func FuzzDecimalsAreReadAsByTheLibrary(f *testing.F) {
	for _, seed := range []string{"1", "-0.3", "123456789.01234", "99999999999999.9", "1..2", "2.", "4e2"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want, err := strconv.ParseFloat(strings.Trim(text, " \t\r\n"), 64)
		plain := err == nil && !strings.ContainsAny(text, "xXiInN_")
		if got, ok := parseDecimal([]byte(text)); ok != plain || ok && got != want {
			t.Errorf("%q is %v, %t; the library says %v, %v", text, got, ok, want, err)
		}
	})
}

func TestEveryBinaryEncodingIsReadAtItsOffset(t *testing.T) {
	for name, c := range map[string]struct {
		value any
		want  float64
	}{
		"int8": {int8(-3), -3}, "uint8": {uint8(200), 200}, "int16": {int16(-300), -300}, "uint16": {uint16(65000), 65000},
		"int32": {int32(-70000), -70000}, "uint32": {uint32(1 << 31), 1 << 31}, "int64": {int64(-1 << 40), -1 << 40},
		"uint64": {uint64(1 << 63), 1 << 63}, "float32": {float32(-1.5), -1.5}, "float64": {0.1, 0.1},
	} {
		for suffix, order := range map[string]binary.ByteOrder{"be": binary.BigEndian, "le": binary.LittleEndian} {
			if strings.HasSuffix(name, "8") {
				suffix = ""
			}
			n, err := NumberAt(name+suffix, 3)
			value, _ := binary.Append([]byte("abc"), order, c.value)
			for _, tail := range []string{"", "\xff", strings.Repeat("\xff", 9)} {
				if got, ok := n.In(append(slices.Clip(value), tail...)); err != nil || !ok || got != c.want {
					t.Errorf("%s%s before %q is %v, %t, %v", name, suffix, tail, got, ok, err)
				}
			}
			if got, ok := n.In(value[:len(value)-1]); ok {
				t.Errorf("%s%s with a byte missing is %v", name, suffix, got)
			}
		}
	}
	n, _ := NumberAt("float64le", 0)
	for _, x := range []float64{math.NaN(), math.Inf(-1)} {
		if _, ok := n.In(binary.LittleEndian.AppendUint64(nil, math.Float64bits(x))); ok {
			t.Errorf("%v was taken for a number", x)
		}
	}
	for _, name := range []string{"int32", "float16le", "TEXT"} {
		if _, err := NumberAt(name, 0); !errs.Is(err, errs.Invalid) {
			t.Errorf("the encoding %s: %v", name, err)
		}
	}
}

func TestTheMeanOfTheLargestNumbersDoesNotOverflow(t *testing.T) {
	var part, sum Buckets
	b, _ := part.at(0)
	b.add([]float64{0x1p1023, 0x1p1023, 0x1p1023, -0x1p1023}, func(int) int64 { return 0 })
	for range 3 {
		if err := sum.Merge(part.Encode(), part.EncodeRests()); err != nil {
			t.Fatal(err)
		}
	}
	if got, _ := sum.Finish(); got[0].Count != 12 || got[0].Mean() != 0x1p1022 {
		t.Errorf("the bucket is %+v, with the mean %v", got[0], got[0].Mean())
	}
}

func TestBucketsAreBounded(t *testing.T) {
	var s Buckets
	for i := range int64(MaxBuckets) {
		if _, err := s.at(i * 7919 % MaxBuckets); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := s.at(5); err != nil {
		t.Errorf("a bucket that is there: %v", err)
	}
	if _, err := s.at(MaxBuckets); !errs.Is(err, errs.Invalid) {
		t.Errorf("one more: %v", err)
	}
}

// B1121.
func TestBugAnIntegerWhoseNearestFloatIsTheLimitKeepsItsRest(t *testing.T) {
	if rest := (&Number{kind: decimal}).rest([]byte("-999999999999999999997"), -1e21); rest != 3 {
		t.Errorf("the rest is %d", rest)
	}
}
