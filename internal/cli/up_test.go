package cli

import (
	"context"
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
