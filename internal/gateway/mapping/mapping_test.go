package mapping

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// nine is 2027-01-08T09:00:00Z.
const nine = 1799398800_000000

// mapJSON returns a row as text, or else the error.
func mapJSON(m *Mapper, j *JSON, record string) string {
	fields, err := j.AppendFields(nil, []byte(record))
	var row Row
	if err == nil {
		row, err = m.Map(fields, 0)
	}
	if err != nil {
		return "bad: " + err.Error()
	}
	text := fmt.Sprintf("%s @%d", row.Key, max(row.Timestamp-nine, -1))
	for _, c := range row.Columns {
		text += fmt.Sprintf(" %s=%s", c.Name, c.Value)
	}
	return text
}

func TestRecordsBecomeRowsOrAreRefusedWithTheirCause(t *testing.T) {
	const at, usual, key = `"time":"2027-01-08T10:00:00.25+01:00"`, "{device}#{time}", "a#2027-01-08T09:00:00.250000Z @250000 "
	mappers, j := map[string]*Mapper{}, new(JSON) // Shared, so that what they remember of one record meets the next.
	for _, c := range []struct{ key, time, record, want string }{
		{usual, "", `{"device":"a",` + at + `,"v":1.50,"ok":true,"none":null,"s":""}`, key + "v=1.50 ok=true s="},
		{usual, "", `{"v":18446744073709551616,` + at + `,"Device":" a "}`, key + "v=18446744073709551616"},
		{usual, "", `{"device":"a",` + at + `,"p":"C:\\x64\u00fc\n"}`, key + "p=C:\\x64ü\n"},
		{usual, "", "\ufeff { \"device\" : \"a\" , " + at + `,"gps":{"lat":1,"n":{"x":[2,{"y":3}]},"lon":4},"z":5 }` + "\r\n", key + "gps.lat=1 gps.n.x.0=2 gps.n.x.1.y=3 gps.lon=4 z=5"},
		{usual, "", `{"device":"a","Device":"b",` + at + `}`, key + "Device=b"},
		{usual, "", `{"device":"a","device":"a",` + at + `,"v":1,"v":1}`, key + "v=1"},
		{"{id.0}", "m.t", `{"id":[7],"m":{"t":"1799398800s","v":1}}`, "7 @0 m.v=1"},
		{"{device}", "", `{"device":"a","time":"x"}`, "bad: give --time none"},
		{"{Device}", NoTime, `{"device":"a","time":"x"}`, "a @-1 time=x"},
		{"{time:text}", "", `{"time":" x","v":1}`, " x @-1 v=1"},
		{`p\x00{at:day}/{at:hour}/{at:minute}/{at:s}/{at:ms}`, "", `{"at":"2027-01-08T09:00:00.0019Z","v":1}`,
			"p\x002027-01-08/2027-01-08T09/2027-01-08T09:00/2027-01-08T09:00:00Z/2027-01-08T09:00:00.001Z @1900 v=1"},
		{"{a}#{b}#{n}", "", `{"a":7,"b":8,"n":42,"v":1}`, "7#8#00000000000000000042 @-1 v=1"},
		{"{a}#{n:text}", "", `{"a":7,"n":42,"v":1}`, "7#42 @-1 v=1"},
		{"{device:text}-{n:4}", "", `{"device":"truck-7","n":12.0,"v":1}`, "truck-7-0012 @-1 v=1"},

		{usual, "", `{"DEVICE":"a","Device":"b",` + at + `}`, "bad: has both"},
		{usual, "", `{"device":"a",` + at + `,"v":1,"v":2}`, "bad: two values"},
		{usual, "", `{"device":"a",` + at + `,"a.b":1,"a":{"b":2}}`, "bad: two values"},
		{usual, "", `{"dev":"a",` + at + `,"v":1}`, `bad: no field 'device', which --key or --time names. It has: "dev, time, v"`},
		{usual, "", `{}`, "bad: no field"},
		{usual, "", `{"device":null,` + at + `,"v":1}`, "bad: device is empty"},
		{usual, "", `{"device":"a","time":"","v":1}`, "bad: time is empty"},
		{usual, "", `{"device":"a",` + at + `}`, "bad: no value to store"},
		{usual, "", `{"device":"` + strings.Repeat("a", 5000) + `",` + at + `,"v":1}`, "bad: key"},
		{usual, "", `{"device":"a",` + at + `,"` + strings.Repeat("a", 17000) + `":1}`, "bad: the name of field"},
		{usual, "", `{"` + strings.Repeat("a", 1000) + `":[` + strings.Repeat("1,", 1000) + `1]}`, "bad: paths are too long"},
		{usual, "", `{"a":` + strings.Repeat("[", 100_000), "bad: not one whole"},
		{usual, "", `{"device":"` + "\xff" + `"}`, "bad: UTF-8"},
		{usual, "", `{"v":1}{"v":2}`, "bad: follows its JSON object"},
		{usual, "", `{"v":1,}`, "bad: not one whole"},
		{usual, "", `[{"v":1}]`, "bad: array"},
		{usual, "", "\x00\x01avro", "bad: not a JSON object"},
		{usual, "", "", "bad: empty"},
		{"{site}#{device}", "", `{"site":"a#b","device":"c","v":1}`, "bad: another separator"},
		{"{imei}", "", `{"imei":"3.56938E+14","v":1}`, "bad: {imei:text}"},
		{"{imei}", "", `{"imei":"3,57E+14 ","v":1}`, "bad: has an exponent"},
		{"{imei:text}", "", `{"imei":"3.56938E+14","v":1}`, "3.56938E+14 @-1 v=1"},
		{"{imei}", "", `{"imei":"35E14","v":1}`, "35E14 @-1 v=1"},
		{"{n:2}", "", `{"n":123,"v":1}`, "bad: more digits"},
		{"{n:2}", "", `{"n":1.5,"v":1}`, "bad: more digits"},
		{"{n:2}", "", `{"n":1e1,"v":1}`, "bad: not a plain decimal"},
	} {
		if mappers[c.key] == nil {
			m, err := New(c.key, c.time, "", Times{})
			testkit.Check(t, err)
			mappers[c.key] = m.NewMapper()
		}
		got := mapJSON(mappers[c.key], j, c.record)
		if cause, bad := strings.CutPrefix(c.want, "bad: "); got != c.want && (!bad || !strings.HasPrefix(got, "bad: ") || !strings.Contains(got, cause)) {
			t.Errorf("%s of %.200s:\n got %.300q\nwant %q", c.key, c.record, got, c.want)
		}
	}
}

func TestKeysSortAsTheirTimesAndNumbersDo(t *testing.T) {
	for key, values := range map[string][]string{
		"{x:3.2}":  {"-999.99", "-100", "-20.5", "-20.05", "-3", "-0.01", "-0", "0.01", "2", "10", "10.1", "999.99"},
		"{v}#{x}":  {"-100", "-2", "-1.55", "-1.5", "-1", "-0.5", "0", "0.25", "0.5", "2", "2.1", "2.10", "10", "18446744073709551615", "a"},
		"{x:time}": {"1970-01-01T00:00:00Z", "2027-01-08T11:00:00+03:00", "2027-01-08T09:00:00Z", "1799398800001ms", "2027-01-08T09:00:00.5Z", "2027-01-08 04:00:01-05", "9999-12-31T23:59:59Z"},
	} {
		m, err := New(key, "", "", Times{})
		testkit.Check(t, err)
		mapper := m.NewMapper()
		var keys [][]byte
		for _, value := range values {
			row, err := mapper.Map([]Field{{[]byte("x"), []byte(value)}, {[]byte("v"), []byte("1")}, {[]byte("w"), []byte("1")}}, 0)
			testkit.Check(t, err)
			keys = append(keys, row.Key)
		}
		if !slices.IsSortedFunc(keys, bytes.Compare) || len(slices.CompactFunc(slices.Clone(keys), bytes.Equal)) != len(values) {
			t.Errorf("%s gives %q", key, keys)
		}
	}
}

func TestBadTemplatesAreRefused(t *testing.T) {
	for key, cause := range map[string]string{
		"": "names no field", "device": "names no field", "{a}#{b": "brace", "{}": "no name", "{a:%d}": "format", "{a:0}": "format",
		"{a}{b}": "separator", "{a}{time}": "{a:text}", "{a}#{b}{n:4}": "{b:text}", "{a}{n:4}{b}": "separator", "{a:day}#{b:s}": "two times",
	} {
		if _, err := New(key, "", "", Times{}); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("%q: got %v, want %q", key, err, cause)
		}
	}
}

func TestTheFamilyIsTheOnlyOneOrIsNamed(t *testing.T) {
	one, three := []tern.Family{{Name: "a"}}, []tern.Family{{Name: "a"}, {Name: "b"}, {Name: "n", Aggregate: tern.Sum}}
	for _, c := range []struct {
		families   []tern.Family
		flag, want string
	}{{one, "", "a <nil>"}, {one, "b", "--family"}, {three, "", "a, b, n"}, {three, "b", "b <nil>"}, {three, "n", "keeps a sum"}, {nil, "", "none"}} {
		m, err := New("{k}", "", c.flag, Times{})
		testkit.Check(t, err)
		if f, err := m.Family(tern.Schema{Families: c.families}); !strings.Contains(fmt.Sprintln(f.Name, err), c.want) {
			t.Errorf("%+v: got %s, %v", c, f.Name, err)
		}
	}
}

func TestTheTimeOfAReadingIsReadRightOrRefusedWithItsFlag(t *testing.T) {
	for _, c := range []struct{ text, unit, zone, order, cause string }{
		{text: " 2027-01-08T09:00:00Z "},
		{text: "2027-01-08 09:00:00.000+00:00"},
		{text: "2027-01-08T09:00:00", zone: "UTC"},
		{text: "08/01/2027 10:00", zone: "Europe/Berlin", order: "dmy"},
		{text: "8.1.2027, 09:00:00Z", order: "dmy"},
		{text: "1/8/2027 9:00:00 AM", zone: "UTC", order: "mdy"},
		{text: "1/8/2027 12:00 pm +03:00", order: "mdy"},
		{text: "1/8/2027 12:00 AM -09", order: "mdy"},
		{text: "08-JAN-2027 09:00:00 UTC"},
		{text: "January 8, 2027 6:00 PM", zone: "Asia/Tokyo"},
		{text: "Fri Jan 08 2027 10:00:00 GMT+0100"},
		{text: "Fri Jan 08 2027 10:00:00 GMT+0100 (Central European Standard Time)"},
		{text: "2027-01-08T10:00:00+01:00[Europe/Berlin]"},
		{text: "1/8/2027, 9:00:00\u202fAM", zone: "UTC", order: "mdy"},
		{text: "2027-01-08-1000", zone: "Europe/Berlin", cause: "time of day or an offset"},
		{text: "08.01.2027-10:00", zone: "Europe/Berlin", order: "dmy", cause: "time of day or an offset"},
		{text: "1799398800", unit: "s"},
		{text: "1799398800000000"},
		{text: "46395.375", unit: "excel", zone: "UTC"},
		{text: "46395.4166666667", unit: "excel", zone: "Europe/Berlin"},
		{text: "46395.375", unit: "excel", cause: "--time-zone"},
		{text: "8 Jan 2027 09:00", cause: "--time-zone"},
		{text: "13/01/2027 09:00Z", cause: "--date-order"},
		{text: "13/01/2027 09:00Z", order: "mdy", cause: "not a time"},
		{text: "08/01/27 09:00Z", order: "dmy", cause: "two digits"},
		{text: "2027-01-08 13:00 PM UTC", cause: "not a time"},
		{text: "3", cause: "--time-unit"},
		{text: "1799398800000", cause: "--time-unit"},
		{text: "1799398800000", unit: "s", cause: "--time-unit ms"},
		{text: "1799398800.5", unit: "ms", cause: "--time-unit s"},
		{text: "9999-12-31T23:59:59-01:00", cause: "later than any"},
		{text: "0001-01-01T00:00:00Z", cause: "before 1970"},
	} {
		times, err := NewTimes(c.unit, c.zone, c.order)
		testkit.Check(t, err)
		if got, err := times.ofReading([]byte(c.text)); (got == nine) != (c.cause == "") || !strings.Contains(fmt.Sprint(err), c.cause) {
			t.Errorf("%+v: got %d, %v", c, got, err)
		}
	}
}

func TestADateInDigitsIsNotTakenForACountInAnyUnit(t *testing.T) {
	for _, date := range []string{
		"20270108090000", "20270108090000.5", "20270108090000123", "202701080900", "20270108", "2087010809", "0801202709",
		"270108090000", "270108090000123", "270108", "31012027090000", "01312027",
	} {
		for _, unit := range []string{"", "s", "ms", "us", "ns", "excel"} {
			times, err := NewTimes(unit, "UTC", "")
			testkit.Check(t, err)
			if got, err := times.ofReading([]byte(date)); !strings.Contains(fmt.Sprint(err), "a date") {
				t.Errorf("a reading of %s in %q: got %d, %v", date, unit, got, err)
			}
			// Earlier exports have any number bare, and always in microseconds.
			if got, err := times.Parse(date, true); unit != "" && (err == nil) != (unit == "us") {
				t.Errorf("%s in %q, in an export's layout: got %d, %v", date, unit, got, err)
			}
		}
	}
	for _, c := range []struct {
		text, unit string
		want       int64
	}{{"202701080900ms", "ms", 202701080900e3}, {"202713080900", "ms", 202713080900e3}, {"2027010809s", "s", 2027010809e6}, {"1501202709", "s", 1501202709e6}, {"946684800", "s", 946684800e6}} {
		got, err := Times{Unit: c.unit}.ofReading([]byte(c.text))
		testkit.Check(t, err)
		testkit.Equal(t, c.text, got, c.want)
	}
}

func FuzzOnlyWholeJSONObjectsHaveFields(f *testing.F) {
	f.Add(`{"device":"a\n","time":"1/8/2027 9:00 PM","n":-1.5,"gps":{"x":[1,null,{}]}}`)
	times, _ := NewTimes("", "UTC", "dmy")
	m, err := New("{device}#{time}#{n:2.2}", "", "", times)
	testkit.Check(f, err)
	f.Fuzz(func(t *testing.T, text string) {
		value := jsontext.Value(strings.TrimPrefix(text, "\ufeff"))
		fields, err := new(JSON).AppendFields(nil, []byte(text))
		if valid := value.IsValid(jsontext.AllowDuplicateNames(true)) && value.Kind() == '{'; valid != (err == nil) && (!valid || len(text) < 100) {
			t.Fatalf("%q: %v", text, err)
		}
		_, _ = m.NewMapper().Map(fields, 0)
	})
}

func BenchmarkMapJSON(b *testing.B) {
	text := []byte(`{"device":"truck-12345","time":"2027-01-08T09:00:00.123456Z","fuel":45.2,"heading":270,"lat":52.52001,"lon":13.40502,"seq":1234567,"speed":61,"state":"driving","temp":21.5}`)
	m, err := New("{device}#{time}", "", "", Times{})
	mapper, j, fields := m.NewMapper(), new(JSON), []Field(nil)
	for b.Loop() {
		if fields, err = j.AppendFields(fields[:0], text); err == nil {
			_, err = mapper.Map(fields, 0)
		}
	}
	testkit.Check(b, err)
}

func TestBugALongArrayUnderALongPathIsRefused(t *testing.T) {
	line := `{"telemetry":{"gearbox_vibration":{"accelerometer_x_axis":{"spectrum_amplitudes":[` + strings.Repeat("1,", 4095) + `1]}}}}`
	if fields, err := new(JSON).AppendFields(nil, []byte(line)); len(fields) != 4096 {
		testkit.KnownBug(t, 1146)("it has %d fields: %v", len(fields), err)
	}
}
