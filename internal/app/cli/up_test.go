package cli

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern"
)

// B134
func TestBugUpAsksForAPersonWhileTheClusterIsStillStarting(t *testing.T) {
	for _, lasting := range [][]string{nil, {"confirm the time"}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			needs := lastingNeeds(t.Context(), func(context.Context) (*tern.Status, error) {
				if time.Since(began) < time.Second {
					return &tern.Status{Needs: append([]string{"store-1 is down"}, lasting...)}, nil
				}
				return &tern.Status{Needs: lasting}, nil
			})
			if !slices.Equal(needs, lasting) {
				t.Errorf("tern up asks for %q, want %q", needs, lasting)
			}
		})
	}
}

// B134. The machine is busy, so an answer is slow or fails.
func TestBugUpGoesByAnAnswerThatWasSlowOrFailed(t *testing.T) {
	type answer struct {
		takes time.Duration
		needs []string
		err   error
	}
	down, confirm, failed := []string{"store-1 is down"}, []string{"confirm the time"}, errors.New("no answer")
	for name, answers := range map[string][]answer{ // The last is repeated, and is what should be printed.
		"the first is slow": {{takes: settleTime, needs: down}, {}},
		"the second fails":  {{needs: down}, {err: failed}, {}},
		"the first fails":   {{err: failed}, {needs: confirm}},
	} {
		synctest.Test(t, func(t *testing.T) {
			want := answers[len(answers)-1].needs
			needs := lastingNeeds(t.Context(), func(context.Context) (*tern.Status, error) {
				next := answers[0]
				answers = answers[min(1, len(answers)-1):]
				time.Sleep(next.takes)
				return &tern.Status{Needs: next.needs}, next.err
			})
			if !slices.Equal(needs, want) {
				t.Errorf("if %s, tern up asks for %q, want %q", name, needs, want)
			}
		})
	}
}
