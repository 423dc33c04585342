package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

func TestBugStatusIsBlindToTheBucket(t *testing.T) {
	testkit.Slow(t)
	r, store := newBucketRig(t, local.Options{Servers: 1})
	r.write(100)
	r.must(r.client.Flush(r.ctx, rigTable))
	awaitNeed := func(what string, wanted bool) {
		r.await(what, func() error {
			if needs := strings.Join(r.status().Needs, "\n"); strings.Contains(needs, "no sound copy") != wanted {
				return errors.New("the status needs: " + needs)
			}
			return nil
		})
	}
	objects := map[string][]byte{}
	for path := range store.Files(".sorted") {
		data, err := os.ReadFile(path)
		r.must(errors.Join(err, os.Remove(path)))
		objects[path] = data
	}
	awaitNeed("a missing object is reported unasked", true)
	for path, data := range objects {
		r.must(os.WriteFile(path, data, 0o600))
	}
	awaitNeed("it is seen to be back", false)
	for path, data := range objects {
		r.must(os.WriteFile(path, flipBits(data), 0o600))
	}
	r.awaitProblem("no sound copy")
	awaitNeed("what the check found is remembered", true)
}
