package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// pretendToRepeat is like pretend. A job whose name has "touchy" fails on crowded cores, and one with "rare" fails with its third seed.
func pretendToRepeat(t *testing.T, limit time.Duration, jobs ...*job) (summary string, err error) {
	t.Setenv("TERN_SEED", "1")
	var out strings.Builder
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var crowded bool
		set := func(to bool) { mu.Lock(); crowded = to; mu.Unlock() }
		run := func(ctx context.Context, j *job, _ place) result {
			time.Sleep(time.Duration(j.expected.seconds * float64(time.Second)))
			mu.Lock()
			defer mu.Unlock()
			if ctx.Err() != nil || crowded && strings.Contains(j.name, "touchy") || strings.Contains(j.name, "rare") && slices.Contains(j.env, "TERN_SEED=20001") {
				return result{outcome: failed}
			}
			return result{outcome: passed, took: j.expected}
		}
		crowd := func() (func(), error) { set(true); return func() { set(false) }, nil }
		o := options{cores: []int{0, 1, 2, 3}, memory: 1, count: 100, duration: limit}
		err = repeater{o, run, crowd, newReport(&out, nil, "")}.repeat(t.Context(), jobs)
	})
	return out.String(), err
}

func TestARepeatCountsFailuresOnQuietCoresOnCrowdedOnesAndBySeed(t *testing.T) {
	link := &job{name: "link", step: prepare, class: build}
	summary, err := pretendToRepeat(t, time.Hour, link,
		&job{name: "touchy", needs: []*job{link}, expected: cost{1, 1, 0}}, &job{name: "rare", step: "test", class: simulated, expected: cost{1, 1, 0}})
	testkit.Equal(t, "the error", err, errFailed)
	for _, want := range []string{
		"ok     0 of 100 quiet   touchy\nFAIL 100 of 100 crowded touchy\nFAIL   1 of 100 seeds   rare\n\n",
		"TERN_SEED=20001 .ci/run test -run '^rare$'", "101 of 300 runs failed",
	} {
		if !strings.Contains(summary, want) {
			t.Errorf("the summary lacks %q:\n%s", want, summary)
		}
	}
}

func TestShortOfTimeARepeatGivesCheapTestsTheirCount(t *testing.T) {
	summary, err := pretendToRepeat(t, 5*time.Minute, &job{name: "cheap", expected: cost{0.1, 0.1, 0}}, &job{name: "dear", expected: cost{100, 100, 0}})
	testkit.Check(t, err)
	if !strings.Contains(summary, "0 of 100 crowded cheap") || strings.Contains(summary, "of 100 crowded dear") {
		t.Errorf("the summary is:\n%s", summary)
	}
	if _, err = pretendToRepeat(t, time.Second, &job{name: "dear", expected: cost{100, 100, 0}}); err == nil {
		t.Error("it passed without a run on crowded cores")
	}
}

func TestChangedTestsAreThoseWhoseCodeDiffers(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("GIT_CONFIG_GLOBAL", os.DevNull)
	write := func(name, text string) {
		testkit.Check(t, os.WriteFile("p/"+name+"_test.go", []byte("package p\n"+text), 0o600))
	}
	git := func(args ...string) {
		_, err := output(append([]string{"git", "-c", "user.name=a", "-c", "user.email=a@example.com"}, args...)...)
		testkit.Check(t, err)
	}
	const source = "const limit = %d\nfunc helper() { use(limit) }\nfunc TestReaches() { helper() }\nfunc TestEdited() { use(%[1]d) }\nfunc TestSame() {%s use(0) }\n"
	testkit.Check(t, os.Mkdir("p", 0o700))
	write("a", fmt.Sprintf(source, 1, ""))
	write("gone", "func TestMoved() {}")
	git("init", "-q")
	git("add", ".")
	git("commit", "-qm", "first")
	write("a", fmt.Sprintf(source, 2, "\n// A comment.\n"))
	write("added", "func TestMoved() {}\nfunc TestAdded() {}")
	git("rm", "-q", "p/gone_test.go")
	git("add", ".")
	write("untracked", "func TestUntracked() {}")
	changed, err := changedTests("HEAD")
	testkit.Check(t, err)
	testkit.Equal(t, "the changes", strings.Join(slices.Sorted(maps.Keys(changed)), ", "), "p TestAdded, p TestEdited, p TestReaches, p TestUntracked, p helper, p limit")
	if _, err := changedTests("no-such-commit"); err == nil {
		t.Error("it took a commit that does not exist")
	}
}
