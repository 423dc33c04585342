package mapping

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// randomField is a field of a random template, and the text after it.
type randomField struct {
	name, format, suffix string
}

func (f randomField) String() string {
	text := "{" + f.name + f.format + "}"
	for _, b := range []byte(f.suffix) {
		text += fmt.Sprintf(`\x%02x`, b)
	}
	return text
}

func randomText(r *rand.Rand, pieces []string, least, most int) (text string) {
	for range least + r.IntN(most-least+1) {
		text += pick(r, pieces...)
	}
	return text
}

// value gives different texts only for values that differ in a key.
func (f randomField) value(r *rand.Rand, pieces []string) string {
	switch f.format {
	case ":2":
		return pick(r, "1", "10", "-1", "-10")
	case ":1.1":
		return pick(r, "1", "1.1", "-1", "-1.1")
	case ":day", ":s":
		return pick(r, "2027-01-01T00:00:00Z", "2027-01-11T00:00:00Z")
	}
	return pick(r, strings.TrimSpace(randomText(r, pieces, 1, 3)), pick(r, "1", "1.1", "-1", "a"))
}

// Each key is cut after each separator. The rows under that prefix must agree in all the fields before the cut.
func TestNoRecordLiesUnderAnothersPrefix(t *testing.T) {
	r, accepted, refused := testkit.Rand(t), 0, 0
	for range 3000 {
		pieces := []string{"a"}
		for range 2 {
			pieces = append(pieces, pick(r, "#", "-", "_", ".", ":", "/", " ", "~", "1", "b", "é", "\x00", "\xff"))
		}
		fields, template := make([]randomField, 1+r.IntN(3)), ""
		for i := range fields {
			fields[i] = randomField{fmt.Sprint(pick(r, "f", "@key"), i), pick(r, "", "", "", ":2", ":1.1", ":day", ":s"), randomText(r, pieces, 0, 3)}
			fields[i].name = strings.TrimSuffix(fields[i].name, "0")
			template += fields[i].String()
		}
		m, err := New(template, NoTime, "", Times{})
		if err != nil {
			testkit.Equal(t, template+" is refused for lack of a separator", strings.Contains(err.Error(), "nothing shows where"), true)
			continue
		}
		mapper, records := m.NewMapper(), map[string][]string{}
		for range 40 {
			record, values := []Field{{[]byte("v"), []byte("1")}}, []string(nil)
			for _, f := range fields {
				values = append(values, f.value(r, pieces))
				record = append(record, Field{[]byte(f.name), []byte(values[len(values)-1])})
			}
			row, err := mapper.Map(record, 0)
			if err != nil {
				refused++
				continue
			}
			if other := records[string(row.Key)]; other != nil && !slices.Equal(other, values) {
				t.Fatalf("by %s, %q and %q share a key", template, values, other)
			}
			accepted, records[string(row.Key)] = accepted+1, values
		}
		for key, values := range records {
			end := 0
			for i, f := range fields {
				if i == len(fields)-1 {
					if end = len(key); f.suffix == "" {
						break
					}
				} else {
					end += f.width(values[i]) + len(f.suffix)
				}
				for other, its := range records {
					if strings.HasPrefix(other, key[:end]) && !slices.Equal(its[:i+1], values[:i+1]) {
						t.Fatalf("by %s, the row of %q lies under %q, the prefix of %q", template, its, key[:end], values[:i+1])
					}
				}
			}
		}
	}
	if accepted < refused || refused == 0 {
		t.Errorf("%d records were accepted, and %d refused", accepted, refused)
	}
}

// width is that of a value in a key, unless the field is the last.
func (f randomField) width(value string) int {
	sign := len(value) - len(strings.TrimPrefix(value, "-"))
	return map[string]int{"": len(value), ":2": sign + 2, ":1.1": sign + 3, ":day": 10, ":s": 20}[f.format]
}
