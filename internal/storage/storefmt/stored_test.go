package storefmt

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
)

var (
	testLog  = ids.Log{Writer: 7, Group: ids.CatalogGroup}
	testFile = ids.File{Volume: 3, Writer: 7, Seq: 12}
	payloads = []string{"tern", "", "a longer record"}
)

const first = 41

// segment returns records that were each appended once the one before was durable,
// or else all at once.
func segment(oneByOne bool) (b []byte) {
	for i, p := range payloads {
		r, position, durable := NewRecord([]byte(p)), first+ids.Position(i), ids.Position(first-1)
		if oneByOne {
			durable = position - 1
		}
		r.Stamp(testLog, position, durable)
		b = append(b, r...)
	}
	return b
}

func sortedFile(contents []byte) []byte {
	var d Digest
	d.Add(contents)
	return slices.Concat(contents, d.Trailer(testFile))
}

func merge(copies ...[]byte) (got []string, err error) {
	var readers []io.ReaderAt
	for _, c := range copies {
		readers = append(readers, bytes.NewReader(c))
	}
	m := NewMerge(testLog, first, 1<<12, readers...)
	if _, err = m.Run(func(r Record, _ End, _ int) error {
		got = append(got, string(r.Payload()))
		return nil
	}); err != nil {
		return got, err
	}
	return got, m.CheckTail()
}

func flipped(b []byte, at int) []byte {
	b = slices.Clone(b)
	b[at] ^= 4
	return b
}

func TestGolden(t *testing.T) {
	for name, want := range map[Name][]byte{Segment(testFile, testLog.Group): segment(true), Sorted(testFile): sortedFile([]byte("tern"))} {
		if parsed, ok := ParseName(name.String()); !ok || parsed != name {
			t.Errorf("%v parses as %v", name, parsed)
		}
		if !bytes.Equal(testkit.Golden(t, "testdata/"+name.String(), want), want) {
			t.Errorf("the format of %v has changed", name)
		}
	}
}

func TestAnyFlipIsMadeUpForByAnotherCopy(t *testing.T) {
	whole := segment(true)
	for at := range whole {
		if got, err := merge(flipped(whole, at), nil, whole); err != nil || !slices.Equal(got, payloads) {
			t.Fatalf("flip at %d: %q, %v", at, got, err)
		}
		if got, _ := merge(flipped(whole, at)); len(got) == len(payloads) {
			t.Fatalf("flip at %d went unnoticed", at)
		}
	}
}

func TestDamageIsToldFromATornTail(t *testing.T) {
	for at := range HeaderBytes + len(payloads[0]) {
		if _, err := merge(flipped(segment(true), at)); err == nil {
			t.Fatalf("a hole at %d in what was durable passed for the end", at)
		}
		if _, err := merge(flipped(segment(false), at)); err != nil {
			t.Fatalf("a hole at %d among unsynced records: %v", at, err)
		}
	}
}

func TestALaterVersionIsRefusedAndIsNoEnd(t *testing.T) {
	log := segment(true)
	last := log[len(log)-HeaderBytes-len(payloads[2]):]
	last[0]++
	binary.LittleEndian.PutUint32(last[20:], headerSum(last, testLog))
	_, inLog := merge(log, log)
	file := sortedFile([]byte("contents"))
	file[len(file)-1]++
	for _, err := range []error{inLog, CopySorted(io.Discard, bytes.NewReader(file), testFile)} {
		if err == nil || !strings.Contains(err.Error(), "format version 2") {
			t.Errorf("got %v", err)
		}
	}
}

func TestCopySorted(t *testing.T) {
	for _, size := range []int{0, 50, pieceBytes - 1, pieceBytes, pieceBytes + 1, 2*pieceBytes - TrailerBytes} {
		file := sortedFile(bytes.Repeat([]byte{1}, size))
		var copied bytes.Buffer
		if err := CopySorted(&copied, bytes.NewReader(file), testFile); err != nil || !bytes.Equal(copied.Bytes(), file) {
			t.Fatalf("%d bytes: %v", size, err)
		}
		for i, bad := range [][]byte{nil, file[:len(file)-1], flipped(file, 0), flipped(file, len(file)-1)} {
			if CopySorted(io.Discard, bytes.NewReader(bad), testFile) == nil {
				t.Fatalf("%d bytes: damage %d went unnoticed", size, i)
			}
		}
		if CopySorted(io.Discard, bytes.NewReader(file), ids.File{}) == nil {
			t.Fatal("one file passed for another")
		}
	}
}

func FuzzDamagedCopy(f *testing.F) {
	f.Add(segment(true))
	f.Add(sortedFile([]byte("tern")))
	f.Fuzz(func(t *testing.T, damaged []byte) {
		if got, _ := merge(damaged, segment(true)); len(got) < len(payloads) || !slices.Equal(got[:len(payloads)], payloads) {
			t.Fatalf("got %q", got)
		}
		var copied bytes.Buffer
		if CopySorted(&copied, bytes.NewReader(damaged), testFile) == nil && !bytes.Equal(copied.Bytes(), damaged) {
			t.Fatal("the copy differs")
		}
	})
}

func TestAFlippedBitIsDamageWhateverZerosTheRecordHas(t *testing.T) {
	r := NewRecord([]byte("before"), make([]byte, 2*sectorBytes), []byte("between"), make([]byte, 8), []byte{1})
	r.Stamp(testLog, first, first-1)
	damaged := func(data []byte) bool {
		m := NewMerge(testLog, first, NoLimit, bytes.NewReader(data))
		_, err := m.Run(func(Record, End, int) error { return nil })
		testkit.Check(t, err)
		return m.DamagedTails() != 0
	}
	for at := HeaderBytes; at < len(r); at++ {
		data := slices.Clone(r)
		if data[at] ^= 1 << (at % 8); data[at] != 0 && !damaged(data) {
			t.Errorf("a bit that has flipped at %d is taken for a hole", at)
		}
		data = slices.Clone(r)
		if clear(data[at:]); damaged(data) {
			t.Errorf("a hole from %d on is taken for damage", at)
		}
	}
}

// A byte that had one bit set is zero without it. That is no hole, if its sector goes on with other bytes.
func TestBugABitThatFlipsToAZeroByteIsTakenForAHole(t *testing.T) {
	r := NewRecord([]byte("a b"), make([]byte, 2*sectorBytes), []byte("c d"))
	r.Stamp(testLog, first, first-1)
	damaged := func(from, to int) bool {
		data := slices.Clone(r)
		clear(data[from:to])
		m := NewMerge(testLog, first, NoLimit, bytes.NewReader(data))
		_, err := m.Run(func(Record, End, int) error { return nil })
		testkit.Check(t, err)
		return m.DamagedTails() != 0
	}
	for _, at := range []int{HeaderBytes + 1, len(r) - 2} {
		if !damaged(at, at+1) {
			t.Errorf("the space at %d has lost its bit, which is taken for a hole", at)
		}
	}
	r = NewRecord(make([]byte, sectorBytes), []byte(" "), make([]byte, sectorBytes), []byte("end"))
	r.Stamp(testLog, first, first-1)
	if damaged(sectorBytes, 2*sectorBytes) {
		t.Error("a lost sector that had one bit set is taken for damage")
	}
}

// tailIsDamaged merges a copy that has only a broken record, which begins at an offset.
func tailIsDamaged(t *testing.T, at int, record []byte) bool {
	before := NewRecord(make([]byte, at-HeaderBytes))
	before.Stamp(testLog, first, first-1)
	m := NewMerge(testLog, first, NoLimit, bytes.NewReader(slices.Concat(before, record)))
	_, err := m.Run(func(Record, End, int) error { return nil })
	testkit.Check(t, err)
	return m.DamagedTails() != 0
}

func secondRecord(payload ...[]byte) Record {
	r := NewRecord(payload...)
	r.Stamp(testLog, first+1, first)
	return r
}

// A lost sector that has the end of a header has the payload's first byte too.
func TestBugAHeadersLastByteIsTakenForALostSector(t *testing.T) {
	r := secondRecord([]byte("payload"))
	r[HeaderBytes-1] = 0
	if !tailIsDamaged(t, sectorBytes-HeaderBytes+1, r) {
		t.Error("one zero at the start of a sector is taken for a hole")
	}
}

func TestLostSectorsAreNoDamageWhereverTheyCutAHeader(t *testing.T) {
	r := secondRecord([]byte("a b"), make([]byte, sectorBytes), []byte(" "), make([]byte, 100), bytes.Repeat([]byte("c \x00"), 150), []byte("end"))
	for at := 2*sectorBytes - HeaderBytes - 4; at < 2*sectorBytes; at++ {
		for _, lost := range []int{0b1, 0b10, 0b11, 0b100} { // A bit for each sector.
			data := slices.Clone(r)
			for i := range data {
				if lost>>((at+i)/sectorBytes-1)&1 != 0 {
					data[i] = 0
				}
			}
			for _, size := range []int{HeaderBytes, HeaderBytes + 1, len(data)} {
				if tailIsDamaged(t, at, data[:size]) {
					t.Fatalf("%d bytes at %d without the sectors %04b are taken for damage", size, at, lost)
				}
			}
		}
	}
}

// One record in 256 ends in a zero byte. So does one whose end was not saved, but there the checksum is wrong by that end alone.
func TestBugDamageBeforeALastZeroByteIsTakenForATear(t *testing.T) {
	for zeros := 1; zeros <= 3; zeros++ {
		for at := 2*sectorBytes - 140; at < 2*sectorBytes-100; at++ { // Its end passes that of a sector.
			damaged := secondRecord(bytes.Repeat([]byte("x"), 100-zeros), make([]byte, zeros))
			damaged[HeaderBytes+10] ^= 0x13
			torn := secondRecord(bytes.Repeat([]byte("x"), 100))
			clear(torn[len(torn)-zeros:])
			for _, after := range []string{"", "\x00", "more"} {
				if !tailIsDamaged(t, at, append(damaged, after...)) {
					t.Fatalf("a record at %d with %d zeros of its own, before %q, is taken for torn", at, zeros, after)
				}
				if after != "" && tailIsDamaged(t, at, append(torn, after...)) {
					t.Fatalf("a record at %d that has lost %d bytes, before %q, is taken for damaged", at, zeros, after)
				}
			}
		}
	}
}
