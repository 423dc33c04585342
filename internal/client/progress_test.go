package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
)

// B434.
func TestBugAJobsWriteWaitsOutPushbackWhileItsOthersGetOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const othersFor = 5 * timeout
		c, ctx, began := &Client{&shared{directory: new(locate.Directory)}, Options{Job: new(Job)}}, t.Context(), time.Now()
		refusal := errs.New(errs.Busy, "the token is over its limit")
		for r := new(retry); c.wait(ctx, r, refusal) == nil; {
			if time.Since(began) < othersFor {
				c.options.Job.acknowledged.Add(1)
			}
		}
		if took := time.Since(began); took < othersFor || took > othersFor+2*timeout {
			t.Errorf("it gave up after %v, and the others ended after %v", took, othersFor)
		}
	})
}
