package filter

import (
	"strings"
	"testing"

	"github.com/terntables/tern/internal/testkit"
)

// The parser lets repeats multiply to a thousand at most, but does not look inside x{0}. Our estimate of the size does, and wraps around.
func TestBugPatternSizeOverflow(t *testing.T) {
	if testkit.KnownBug(t, 16) {
		return
	}
	pattern := "(?:(?:a){0}" + strings.Repeat("b", 11) + "){16}"
	for range 14 {
		pattern = "(?:(?:" + pattern + "){0}" + strings.Repeat("b", 12) + "){16}"
	}
	t.Run("to zero", func(t *testing.T) {
		defer func() {
			if crash := recover(); crash != nil {
				t.Errorf("a pattern of under 500 bytes panics: %v", crash)
			}
		}()
		_ = Check(&Tree{Op: RowRegex, Text: []byte("(?:(?:" + pattern + "){0}" + strings.Repeat("b", 13) + "){16}")})
	})
	t.Run("to below zero", func(t *testing.T) {
		huge := strings.Repeat("x{1000}", 300) // Several times maxInstructions.
		if Check(&Tree{Op: RowRegex, Text: []byte(huge)}) == nil {
			t.Skip("the limit has been raised")
		}
		if Check(&Tree{Op: RowRegex, Text: []byte("(?:(?:(?:(?:" + pattern + "){0}){1000}){0}){1000}" + huge)}) == nil {
			t.Error("a pattern that is too large is taken once something is put before it")
		}
	})
}
