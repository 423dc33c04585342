package cli

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// addRowsToErase adds the flags of a command that cannot be undone, and returns a function that reads them. Without any, the rows are all.
func addRowsToErase(cmd *cobra.Command) func() (rows tern.RowSet, bounded bool, _ error) {
	parseRange := addRange(cmd)
	path := cmd.Flags().String("prefixes", "", "take the rows whose keys begin with any line of this `FILE`")
	return func() (tern.RowSet, bool, error) {
		r, err := parseRange()
		if err == nil {
			err = checkDropBounds(cmd)
		}
		bounded := len(r.Start)+len(r.End) > 0
		switch listed := cmd.Flags().Changed("prefixes"); {
		case err != nil:
		case listed && bounded:
			err = errors.New("give either --prefixes, or --prefix, or --start and --end")
		case listed:
			rows, err := readPrefixes(*path)
			return rows, true, err
		case r.Empty():
			err = errors.New("the range has no rows, since it stops before --end: to delete one row, use 'tern delete'")
		}
		return tern.Range(r.Start, r.End), bounded, err
	}
}

// checkDropBounds refuses bounds that may not mean what their writer thinks.
func checkDropBounds(cmd *cobra.Command) error {
	for _, name := range []string{"start", "end", "prefix"} {
		text := cmd.Flag(name).Value.String()
		if text == "" && cmd.Flags().Changed(name) {
			return fmt.Errorf("--%s is empty: give a key, or leave the flag out for a range that is open at that end", name)
		}
		if hasStrayBackslash(text) {
			return fmt.Errorf("--%s %s", name, strayBackslash)
		}
	}
	return nil
}

const strayBackslash = `has a backslash that does not begin \xNN: write each such byte as \xNN, and a backslash itself as \x5c`

// hasStrayBackslash finds escapes such as \n, which earlier versions' messages have.
func hasStrayBackslash(text string) bool {
	return strings.Count(text, `\`) != strings.Count(text, `\x`)
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// readPrefixes reads a file with a prefix on each line.
func readPrefixes(path string) (tern.RowSet, error) {
	text, err := readText(path)
	if err != nil {
		return tern.RowSet{}, fmt.Errorf("reading --prefixes: %w", err)
	}
	var prefixes [][]byte
	for line := range strings.Lines(lineEnds.Replace(string(text))) {
		prefix, err := parsePrefix(strings.TrimSuffix(line, "\n"))
		if err != nil {
			return tern.RowSet{}, fmt.Errorf("nothing was done, since line %d of %s %w", len(prefixes)+1, path, err)
		}
		prefixes = append(prefixes, prefix)
	}
	if len(prefixes) == 0 {
		return tern.RowSet{}, fmt.Errorf("nothing was done, since %s is empty: give it a prefix on each line", path)
	}
	if short, long, found := nested(prefixes); found {
		return tern.RowSet{}, fmt.Errorf("nothing was done, since line %d of %s is the beginning of line %d, and so matches more, "+
			"as a header or a prefix without its separator does: mend it, or if you mean it, delete the longer lines", short+1, path, long+1)
	}
	sets := make([]tern.RowSet, len(prefixes))
	for i, prefix := range prefixes {
		sets[i] = tern.Prefix(prefix)
	}
	return tern.Union(sets...), nil
}

// nested finds a prefix with which a longer one begins, and returns their indexes.
func nested(prefixes [][]byte) (short, long int, found bool) {
	sorted := slices.CompactFunc(slices.SortedFunc(slices.Values(prefixes), bytes.Compare), bytes.Equal)
	index := func(i int) int {
		return slices.IndexFunc(prefixes, func(p []byte) bool { return bytes.Equal(p, sorted[i]) })
	}
	for i := 1; i < len(sorted); i++ {
		if bytes.HasPrefix(sorted[i], sorted[i-1]) {
			return index(i - 1), index(i), true
		}
	}
	return 0, 0, false
}

// parsePrefix refuses what an editor or a spreadsheet may have added. Such a line would match no row, and leave the device that it was meant for.
func parsePrefix(line string) ([]byte, error) {
	first, _ := utf8.DecodeRuneInString(line)
	last, _ := utf8.DecodeLastRuneInString(line)
	hidden := strings.IndexFunc(line, func(r rune) bool { return !keys.IsShown(r) })
	parted := strings.IndexAny(line, ",;")
	switch {
	case strings.TrimSpace(line) == "":
		return nil, errors.New("is empty, and so would match every row: delete that line")
	case strings.ContainsRune(line, 0):
		return nil, errors.New(`has a zero byte, as UTF-16 without a byte order mark does: save the file as UTF-8, or write \x00`)
	case strings.ContainsRune(line, utf8.RuneError):
		return nil, errors.New(`is not UTF-8: save the file as UTF-8, or write such bytes as \xNN`)
	case hidden >= 0:
		r, _ := utf8.DecodeRuneInString(line[hidden:])
		return nil, fmt.Errorf(`has the invisible character %U: delete it, or write its bytes as \xNN if the keys have it`, r)
	case unicode.IsSpace(first) || unicode.IsSpace(last):
		return nil, errors.New(`begins or ends with a space: delete it, or write \x20 if the keys have it`)
	case unicode.Is(unicode.Quotation_Mark, first):
		return nil, errors.New(`begins with a quotation mark: delete those, or write one as \x22 or \x27 if the keys have it`)
	case parted >= 0:
		return nil, fmt.Errorf(`has '%c', as a line of several columns does: keep only the prefix, or write \x%[1]x if the keys have it`, line[parted])
	case hasStrayBackslash(line):
		return nil, errors.New(strayBackslash)
	}
	prefix, err := keys.Unescape(line)
	if err != nil {
		return nil, fmt.Errorf("has a %w", err)
	} else if len(prefix) > cell.MaxRowKeyBytes {
		return nil, fmt.Errorf("has %d bytes, and no key has over %d: put each prefix on a line of its own", len(prefix), cell.MaxRowKeyBytes)
	}
	return prefix, nil
}

// formatPrefix is the inverse of parsePrefix.
func formatPrefix(prefix []byte) string {
	text := keys.Bare(prefix)
	if _, err := parsePrefix(text); err == nil {
		return text
	}
	var all strings.Builder
	for _, b := range prefix {
		fmt.Fprintf(&all, `\x%02x`, b)
	}
	return all.String()
}
