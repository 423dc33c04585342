package rowtext

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

func FuzzTextStaysText(f *testing.F) {
	for _, seed := range []string{
		"", "plain", "-12.5", "=1+1", "+49 30 1", "-2+3", "@SUM(A1)", " =1", "\t=1", "\r=1", `"=1`, "a;=1", `a;"=1`, `a,"b"`, "a\nb", `C:\x64`, "größe", "\xff\x00", "</script>",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		c := &cell.Cell{Row: raw, Family: []byte("f"), Qualifier: raw, Timestamp: 7, Value: raw}
		fields, err := csv.NewReader(bytes.NewReader(AppendCellCSV(nil, c))).Read()
		if err != nil || len(fields) != 5 {
			t.Fatalf("the CSV has %q, %v", fields, err)
		}
		var row struct {
			Key   string
			Cells []struct{ Qualifier, Value string }
		}
		if err := json.Unmarshal(append(AppendCellJSON(nil, c, true), RowEnd...), &row); err != nil {
			t.Fatal(err)
		}
		for _, text := range []string{fields[0], fields[2], fields[4], row.Key, row.Cells[0].Qualifier, row.Cells[0].Value} {
			if back, err := keys.Unescape(text); err != nil || !bytes.Equal(back, raw) {
				t.Errorf("%q came back as %q, %v", raw, back, err)
			}
		}
		if _, err := strconv.ParseFloat(string(raw), 64); err == nil || signedNumber.Match(raw) {
			return
		}
		for part := range strings.SplitSeq(fields[4], ";") {
			if part = strings.TrimLeft(part, "\" \t\r"); part != "" && strings.Contains("=+-@", part[:1]) {
				t.Errorf("a spreadsheet could find a formula in %q", fields[4])
			}
		}
	})
}

func TestANegativeNumberStaysANumberInCSV(t *testing.T) {
	if got := string(AppendField(nil, []byte("-12.5"))); got != "-12.5" {
		t.Errorf("it is written as %s", got)
	}
}

func TestRangesOfTime(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for texts, want := range map[[2]string][2]int64{
		{"", ""}:                           {0, cell.Forever},
		{"now-1d", "now"}:                  {1_799_913_600e6, 1_800_000_000e6},
		{"2027-01-15T09:00:00+01:00", ""}:  {1_800_000_000e6, cell.Forever},
		{"1800000000s", "1800000000001ms"}: {1_800_000_000e6, 1_800_000_000_001e3},
		{"", "0"}:                          {0, 0},
	} {
		if from, until, err := ParseTimes(texts[0], texts[1], now); err != nil || want != [2]int64{from, until} {
			t.Errorf("%q is %d to %d, %v", texts, from, until, err)
		}
	}
	for _, texts := range [][2]string{{"now", "now-1h"}, {"1800000000", ""}, {"", "1800000000000"}, {"20270115", ""}, {"yesterday", ""}, {"now-", ""}, {"-5", ""}} {
		if from, until, err := ParseTimes(texts[0], texts[1], now); err == nil {
			t.Errorf("%q was taken for %d to %d", texts, from, until)
		}
	}
}

// B1121.
func TestBugAnIntegerJustBelowTheLimitIsWrittenInFull(t *testing.T) {
	for rest, want := range map[int64]string{-3: "999999999999999999997", 0: "1e+21"} {
		if got := string(AppendNumber(nil, 1e21, rest)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
