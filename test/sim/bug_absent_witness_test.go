package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/registry"
)

// loseHolderAndWitness cuts all power. A holder of one of the owner's logs stays off, and so does a witness that the
// log names. If it can, it takes two that share no volume, and it reports whether it did.
func (st *stage) loseHolderAndWitness() (apart bool, boot func()) {
	time.Sleep(5 * time.Second)
	st.blackout(nil)() // The first segments may be older than most nodes, and name none.
	st.put("a", "acknowledged")
	segments, err := st.registry.AllSegments(st.within(serviceLimit))
	st.must(err)
	volumes, err := st.registry.Volumes(st.within(serviceLimit))
	st.must(err)
	owner := st.rows(notes)[0].Owner.Incarnation
	var holder, witness string
	for _, seg := range segments {
		for _, h := range seg.Holders {
			for _, w := range seg.Witnesses {
				if seg.File.Writer != owner || seg.Closed || h.Run == 0 || w == "" || apart {
					continue
				}
				holder, witness = h.Name, w
				apart = !slices.ContainsFunc(volumes, func(v registry.Volume) bool {
					return slices.Contains(v.Stores[:], holder) && slices.Contains(v.Stores[:], witness)
				})
			}
		}
	}
	boot = all(st.named(holder).powerOff(nil), st.named(witness).powerOff(nil))
	st.blackout(nil)()
	return apart, boot
}

// B82. Two nodes of each volume run, and nothing has been lost. The seal cannot know that: see B8.
func TestBugARecoveryWaitsForAWitnessThatStaysOff(t *testing.T) {
	if testkit.KnownBug(t, 82) {
		return
	}
	s := calm()
	s.Stores = 16
	onStage(t, s, func(st *stage) {
		_, boot := st.loseHolderAndWitness()
		defer boot()
		if got, err := get(st.within(serviceLimit), st.admin, "a"); err != nil || got != "acknowledged" {
			st.t.Errorf("a minute later the row is %q: %v", got, err)
		}
	})
}

func TestTheWaitForAWitnessIsExplainedAndEndsWithoutAPerson(t *testing.T) {
	s := calm()
	s.Stores, s.LostAfter = 16, time.Minute
	onStage(t, s, func(st *stage) {
		apart, boot := st.loseHolderAndWitness()
		defer boot()
		if !apart {
			st.t.Log("the two may hold the same log, which then waits for one of them")
			return
		}
		time.Sleep(45 * time.Second)
		status, err := st.admin.Status(st.within(serviceLimit))
		if st.must(err); !strings.Contains(strings.Join(status.Notes, "\n"), "may be the only witness") {
			st.t.Errorf("the status does not say why the recovery waits: %q", status.Notes)
		}
		st.eventually(s.LostAfter, func(ctx context.Context) error { _, err := get(ctx, st.admin, "a"); return err })
		st.expect("a", "acknowledged")
	})
}
