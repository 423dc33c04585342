package filter

import (
	"context"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
)

func latin1(text string) string {
	runes := make([]rune, len(text))
	for i := range runes {
		runes[i] = rune(text[i])
	}
	return string(runes)
}

// agree compares a pattern with what Go's regexp makes of another spelling of it. The judge has no anchors
// of ours, and reads UTF-8.
func agree(t *testing.T, pattern, spelling string, subjects ...string) {
	matches, _, err := compilePattern(t.Context(), []byte(pattern), maxInstructions)
	judge, judgeErr := regexp.Compile(latin1(spelling))
	if err != nil && (judgeErr != nil || strings.Contains(err.Error(), "it is too large") || strings.Contains(err.Error(), "it has too many")) {
		return
	} else if err != nil || judgeErr != nil {
		t.Fatalf("%q: we say %v, and Go says %v", pattern, err, judgeErr)
	}
	judge.Longest()
	for _, subject := range subjects {
		want := slices.Equal(judge.FindStringIndex(latin1(subject)), []int{0, len(latin1(subject))})
		if matches([]byte(subject)) != want {
			t.Fatalf("%q on %q: want %v", pattern, subject, want)
		}
	}
}

func FuzzPatternAgreesWithGo(f *testing.F) {
	for _, pattern := range []string{`E\d+|[Ee]rror`, `[Ee]rror|E\d+`, "(?i)\xe9+\\b.", `a*\Q)\`, `[]\\[:^alpha:]]{2,}?`, `(?m)(?P<a>^.$\s)*`} {
		f.Add(pattern, "error")
		f.Add(pattern, "e42")
		f.Add(pattern, "\xc9\xe9a")
	}
	f.Fuzz(func(t *testing.T, pattern, subject string) {
		if len(pattern) > 900 || strings.Contains(pattern, `\C`) { // Go has no \C, and our brackets count towards its limit on depth.
			_ = Check(t.Context(), new(text(ValueRegex, pattern)))
			return
		}
		subjects := []string{subject, pattern, ""}
		if mayFold.MatchString(pattern) { // Go folds beyond ASCII, so there it can judge only ASCII subjects.
			subjects = slices.DeleteFunc(subjects, func(s string) bool { return !isASCII([]byte(s)) })
		}
		agree(t, pattern, pattern, subjects...)
	})
}

// randomPattern also spells the pattern without \C, and with each branch in a group, which no parser factors.
func randomPattern(r *rand.Rand, depth int) (pattern, spelling string) {
	atoms := []string{
		"a", "A", "b", "[Aa]", "(?i:a)", "\xe9", "\xc9", "[\xc9\xe9]", "(?i:\xe9)", `\xc3`, "[^a]", ".", `\C`, `\Q\C\E`, `\\`, `\w`, `\pL`, `\b`, "^", "(?m:$)",
	}
	var branches, spelt []string
	for range 1 + r.IntN(3) {
		var ours, theirs string
		for range r.IntN(4) {
			a := atoms[r.IntN(len(atoms)>>r.IntN(3))]
			b := a
			if a == `\C` {
				b = `[\x00-\xff]`
			} else if a == "(?i:\xe9)" { // Only ASCII folds.
				b = "\xe9"
			} else if depth > 0 && r.IntN(5) == 0 {
				a, b = randomPattern(r, depth-1)
				a, b = "(?:"+a+")", "(?:"+b+")"
			}
			repeat := []string{"", "", "", "", "", "*", "+?", "?", "{0}", "{2}", "{1,2}"}[r.IntN(11)]
			ours, theirs = ours+a+repeat, theirs+b+repeat
		}
		branches, spelt = append(branches, ours), append(spelt, "("+theirs+")")
	}
	return strings.Join(branches, "|"), strings.Join(spelt, "|")
}

func FuzzRandomPatternsAgreeWithGo(f *testing.F) {
	subjects := []string{""}
	for i := 0; len(subjects[i]) < 3; i++ {
		for _, b := range []byte("aAb\xe9\xc9\n\\") {
			subjects = append(subjects, subjects[i]+string([]byte{b}))
		}
	}
	subjects = append(subjects, `\C`, "\xc3\xa9")
	f.Add(uint64(1), uint16(400))
	f.Fuzz(func(t *testing.T, seed uint64, patterns uint16) {
		r := rand.New(rand.NewPCG(seed, 0))
		for range min(patterns, 400) {
			pattern, spelling := randomPattern(r, 2)
			agree(t, pattern, spelling, subjects...)
		}
	})
}

// These have few instructions, but the matcher keeps much for each.
func TestPatternsThatAreTakenNeedLittleMemory(t *testing.T) {
	for name, tree := range map[string]Tree{
		"groups":  text(ValueRegex, strings.Repeat("(?:a?){1000}", 5)+strings.Repeat("()", 5000)),
		"classes": of(Interleave, slices.Repeat([]Tree{text(ValueRegex, `\pL{990}`)}, 40)...),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _ = apply(&tree, sample(), 0)
		runtime.ReadMemStats(&after)
		if took := (after.TotalAlloc - before.TotalAlloc) >> 20; took > 100 {
			t.Errorf("%s: the filter took %d MiB", name, took)
		}
	}
}

// trap is a context that panics once it is set.
type trap struct {
	context.Context
	set bool
}

func (c *trap) Err() error {
	if c.set {
		panic("a bug")
	}
	return nil
}

func TestAPanicFailsOnlyItsCall(t *testing.T) {
	ctx, in := &trap{t.Context(), true}, sample()
	if _, err := Compile(ctx, new(text(FamilyRegex, "a*"))); !errs.KindOf(err).Final() {
		t.Errorf("compiling: got %v", err)
	}
	for name, tree := range map[string]Tree{"Feed": text(ValueRegex, "a*"), "End": of(Condition, Tree{}, Tree{}, Tree{})} {
		ctx.set = false
		p, err := Compile(ctx, &tree)
		if err != nil {
			t.Fatal(err)
		}
		ctx.set = true
		if err = p.Feed(block.Span{Block: in, To: 1}, new(block.Block)); name == "End" && err == nil {
			err = p.End(new(block.Block))
		}
		if !errs.KindOf(err).Final() {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// The parser lets repeats multiply to a thousand at most, but does not look inside x{0}. Our estimate of the size does, and wraps around.
func TestBugPatternSizeOverflow(t *testing.T) {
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
		_ = Check(t.Context(), &Tree{Op: RowRegex, Text: []byte("(?:(?:" + pattern + "){0}" + strings.Repeat("b", 13) + "){16}")})
	})
	t.Run("to below zero", func(t *testing.T) {
		huge := strings.Repeat("x{1000}", 3*maxInstructions/1000)
		if Check(t.Context(), &Tree{Op: RowRegex, Text: []byte(huge)}) == nil {
			t.Fatal("a pattern of three times the limit is taken")
		}
		if Check(t.Context(), &Tree{Op: RowRegex, Text: []byte("(?:(?:(?:(?:" + pattern + "){0}){1000}){0}){1000}" + huge)}) == nil {
			t.Error("a pattern that is too large is taken once something is put before it")
		}
	})
}
