package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/terntables/tern/internal/base/testkit"
)

func prefixesIn(t *testing.T, text string) (string, error) {
	path := filepath.Join(t.TempDir(), "list.txt")
	testkit.Check(t, os.WriteFile(path, []byte(text), 0o600))
	rows, err := readPrefixes(path)
	var starts []string
	for start := range rows.Ranges() {
		starts = append(starts, string(start))
	}
	return fmt.Sprintf("%q", starts), err
}

func inUTF16(t *testing.T, order unicode.Endianness, mark unicode.BOMPolicy, text string) string {
	encoded, err := unicode.UTF16(order, mark).NewEncoder().String(text)
	testkit.Check(t, err)
	return encoded
}

const cleanList = "truck-7#\nwagen-ü#\n\\x00\\xff\nvan 2#\n"

func TestAListOfPrefixesReadsTheSameHoweverItIsSaved(t *testing.T) {
	windows := strings.ReplaceAll(cleanList, "\n", "\r\n")
	for name, text := range map[string]string{
		"clean": cleanList, "CRLF": windows, "CR": strings.ReplaceAll(cleanList, "\n", "\r"), "a byte order mark": "\ufeff" + windows,
		"no last newline": strings.TrimSpace(cleanList), "repeats": cleanList + cleanList,
		"UTF-16LE": inUTF16(t, unicode.LittleEndian, unicode.UseBOM, windows), "UTF-16BE": inUTF16(t, unicode.BigEndian, unicode.UseBOM, windows),
	} {
		got, err := prefixesIn(t, text)
		testkit.Check(t, err)
		testkit.Equal(t, name, got, `["\x00\xff" "truck-7#" "van 2#" "wagen-ü#"]`)
	}
}

func TestABadListOfPrefixesGivesNoRowsAndNamesTheLine(t *testing.T) {
	for text, want := range map[string][2]string{
		"":                        {"since", "is empty"},
		"\ufeff":                  {"since", "is empty"},
		"a\n\nb\n":                {"line 2 ", "is empty"},
		"a\r\nb\r\n\r\n":          {"line 3 ", "is empty"},
		"a\n \t\n":                {"line 2 ", "is empty"},
		"a\nb \n":                 {"line 2 ", "space"},
		"\u00a0a\n":               {"line 1 ", "space"},
		"a\tb\n":                  {"line 1 ", "U+0009"},
		"a\n\ufeffb\n":            {"line 2 ", "U+FEFF"},
		"a\nwagen-\xfc\n":         {"line 2 ", "not UTF-8"},
		"\"a\"\n":                 {"line 1 ", "quotation mark"},
		"a;\n":                    {"line 1 ", `\x3b`},
		"a#\nb#,asked by mail\n":  {"line 2 ", `\x2c`},
		"device\ndevice-7#\n":     {"line 1 ", "beginning of line 2,"},
		"t-70\nt-8\nt-7\n":        {"line 3 ", "beginning of line 1,"},
		"a\nb\\n\n":               {"line 2 ", "backslash"},
		"a\\xg0\n":                {"line 1 ", "bad escape"},
		strings.Repeat("a", 5000): {"line 1 ", "5000 bytes"},
		inUTF16(t, unicode.LittleEndian, unicode.IgnoreBOM, cleanList): {"line 1 ", "UTF-16"},
	} {
		if got, err := prefixesIn(t, text); got != "[]" || err == nil || !strings.Contains(err.Error(), want[0]) || !strings.Contains(err.Error(), want[1]) {
			t.Errorf("%.40q gives %s, and %v", text, got, err)
		}
	}
}

// An operator repeats drops by putting the record's prefixes into a list.
func TestEveryPrefixIsShownAsAListTakesIt(t *testing.T) {
	r := testkit.Rand(t)
	pieces := []string{"a", " ", "\"", "'", ",", ";", "\\", "x", "\n", "\x00", "\xff", "ü", "\u00a0", "\ufeff", "\ufffd", "“", "("}
	for range 20_000 {
		var prefix []byte
		for range 1 + r.IntN(4) {
			prefix = append(prefix, pieces[r.IntN(len(pieces))]...)
		}
		if got, err := parsePrefix(formatPrefix(prefix)); err != nil || !bytes.Equal(got, prefix) {
			t.Fatalf("%q is shown as %s, which reads as %q: %v", prefix, formatPrefix(prefix), got, err)
		}
	}
}
