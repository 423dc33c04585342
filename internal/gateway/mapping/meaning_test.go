package mapping

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// B241, B309 and B310.
func TestBugIntervalsAreNoOffsetsAndEveryDayHasAStart(t *testing.T) {
	for _, c := range []struct{ text, zone, want string }{
		{"2025-06-10 17:00-18:00", "Europe/Berlin", "no time zone has"},
		{"2025-06-10T17:00:00-18:00", "", "no time zone has"},
		{"2025-06-10 17:00:00-18", "", "no time zone has"},
		{"2025-06-10 08:00-09:00", "Europe/Berlin", "may be an interval"},
		{"2025-06-10 08:00-08:15", "", "may be an interval"},
		{"10 Jun 2025 23:00-00:00", "UTC", "may be an interval"},
		{"2025-06-10 22:00-06:00", "", "may be an interval"},
		{"2025-06-10 03:00-04:00", "America/New_York", "2025-06-10T07:00:00Z"},
		{"2025-06-10 09:00-05:00", "", "2025-06-10T14:00:00Z"},
		{"2025-06-10T08:00-09:00", "", "2025-06-10T17:00:00Z"},
		{"2025-06-10T08:00:00+05:45", "", "2025-06-10T02:15:00Z"},

		{"2025-09-07", "America/Santiago", "2025-09-07T04:00:00Z"},
		{"45907", "America/Santiago", "2025-09-07T04:00:00Z"},
		{"2025-10-26", "Atlantic/Azores", "2025-10-26T00:00:00Z"},
		{"2025-09-07 00:00", "America/Santiago", "never came"},
		{"2011-12-30", "Pacific/Apia", "never came"},

		{"25/01/2026 09:00", "UTC", "--date-order"},
		{"2026-01-08 10:00:00 CET", "UTC", "names its zone"},
		{"2016-12-31T23:59:60Z", "", "leap second"},
	} {
		times, err := NewTimes(spreadsheetDays, c.zone, "mdy")
		testkit.Check(t, err)
		micros, err := times.ofReading([]byte(c.text))
		if got := fmt.Sprint(time.UnixMicro(micros).UTC().Format(time.RFC3339), err); !strings.Contains(got, c.want) {
			t.Errorf("%s in %q gave %s", c.text, c.zone, got)
		}
	}
}

// B242 and B660.
func TestBugNoNameRunsIntoAnothersPrefix(t *testing.T) {
	for _, c := range []struct{ key, name, want string }{
		{"{id}#{time}", "bus#7", "another separator"},
		{"{id}|{n:4}", "bus|7", "another separator"},
		{"{id}#state", "bus#7", "another separator"},
		{"{id}__{n:text}", "north_", "another separator"},
		{"{id}/{n:6}", "bus/7", "another separator"},
		{"{id}-{time}", "truck-7", "{id:text}"},
		{`{id}\x00{time}`, `bus\u00007`, "another separator"},
		{"{id}#{time}", `\u0001#7`, "another separator"},
		{"{n}#{id}.x", "1.5", "another separator"},
		{"{id:text}-{n:4}", "truck-7", "truck-7-0001 "},
		{"{id:text}{n:4}", "bus", "bus0001 "},
		{"{id:text}#{n:4}", "bus#7", "bus#7#0001 "},
		{"{id}", "bus#7", "bus#7 "},
	} {
		m, err := New(c.key, "", "", Times{})
		testkit.Check(t, err)
		if got := mapJSON(m.NewMapper(), new(JSON), `{"id":"`+c.name+`","time":"8s","n":1,"v":2}`); !strings.Contains(got, c.want) {
			t.Errorf("%s of %s gave %s", c.key, c.name, got)
		}
	}
}

// B243.
func TestBugTheManualsBoundLiesBetweenTheRightKeys(t *testing.T) {
	page, err := os.ReadFile("../../../docs/using/keys.md")
	testkit.Check(t, err)
	bound := string(regexp.MustCompile(`--start '(truck-7#2027-01-07T09:30[^']*)'`).FindSubmatch(page)[1])
	for _, key := range []string{"truck-7#{time}", "truck-7#{time:ms}", "truck-7#{time:s}"} {
		m, err := New(key, "", "", Times{})
		testkit.Check(t, err)
		for at, within := range map[string]bool{"09:29:59.9": false, "09:30:00": true, "09:30:00.5": true} {
			if got := mapJSON(m.NewMapper(), new(JSON), `{"time":"2027-01-07T`+at+`Z","v":1}`); (got >= bound) != within {
				t.Errorf("%s is on the wrong side of %s", got, bound)
			}
		}
	}
}

// B320.
func TestBugABinaryKeyKeepsTheBytesThatLookLikeSpaces(t *testing.T) {
	for _, c := range []struct{ field, value string }{{"@key", "\x00\x00\x00\x09"}, {"@key", "abc "}, {"@key", " "}, {"id", "\x00\x01 "}, {"id", "\n\xff"}} {
		m, err := New("{"+c.field+"}", "", "", Times{})
		testkit.Check(t, err)
		row, err := m.NewMapper().Map([]Field{{[]byte(c.field), []byte(c.value)}, {[]byte("v"), []byte("1")}}, 1)
		testkit.Check(t, err)
		testkit.Equal(t, "the key", string(row.Key), c.value)
	}
}
