package tabletserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

func TestAnAddressIsForwardedOnceTheTabletHasArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const moving = wire.ForwardWithin * 3 / 2
		var d movedTablets
		tablets := []wire.Location{{Table: 5, Epoch: 3}, {Table: 5, Epoch: 3, Range: keys.Range{Start: []byte("m")}}}
		ask := func(what string, at wire.Location, want string, wait time.Duration) {
			t.Helper()
			began := time.Now()
			if to, err := d.forward(t.Context(), &at); err != nil || to.Addr != want || time.Since(began) != wait {
				t.Errorf("%s: got %v, %v after %v, want %q after %v", what, to, err, time.Since(began), want, wait)
			}
		}
		end := d.begin(tablets, wire.Owner{Addr: "next"})
		time.AfterFunc(moving, func() { end([]int{0}) })
		ask("another epoch", wire.Location{Table: 5, Epoch: 2}, "", 0)
		ask("too early", tablets[0], "", wire.ForwardWithin)
		ask("on its way", tablets[0], "next", moving-wire.ForwardWithin)
		ask("left behind", tablets[1], "", 0)
		time.Sleep(2 * forwardFor)
		ask("long gone", tablets[0], "", 0)
	})
}
