package filter

import (
	"regexp"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestTextBetweenWildcardsMatchesAsARegularExpressionDoes(t *testing.T) {
	r := testkit.Rand(t)
	some := func(parts ...string) string {
		var text strings.Builder
		for range r.IntN(7) {
			text.WriteString(parts[r.IntN(len(parts))])
		}
		return text.String()
	}
	for range 2000 {
		pattern := some("a", "b", "ab", `\n`, ".*", ".*?", "(?s:.*)", "(?i:a)")
		want := regexp.MustCompile(`\A(?:` + pattern + `)\z`)
		matches, _, err := compilePattern(t.Context(), []byte(pattern), maxInstructions)
		if err != nil {
			t.Fatal(err)
		}
		for range 30 {
			if subject := some("a", "a", "b", "b", "A", "\n"); matches([]byte(subject)) != want.MatchString(subject) {
				t.Fatalf("%q on %q: want %v", pattern, subject, want.MatchString(subject))
			}
		}
	}
}
