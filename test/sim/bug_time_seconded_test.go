package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/test/sim/world"
)

// B38. Only the leader's clock and one server's have leapt, and the leader hears no other. The wait must end with its reason.
func TestAWaitByASecondedLeapEnds(t *testing.T) {
	type leap struct {
		*versions
		hear, setLeader, setServer func()
	}
	for name, end := range map[string]func(leap){
		"the leader's clock is set": func(l leap) { l.setLeader() },
		"the server's clock is set": func(l leap) { l.setServer() },
		"most clocks are heard":     func(l leap) { l.hear() },
		"another master leads":      func(l leap) { l.replaceLeader() },
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				status, err := v.admin.Status(v.within(serviceLimit))
				v.must(err)
				hear := (&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
				l := leap{v, hear, skew(day, v.named(status.Leader)), skew(day, v.ownerOf("a"))}
				time.Sleep(5 * time.Second)
				v.requireReadToWait("a")
				end(l)
				time.Sleep(3 * time.Second)
				_, err = v.admin.Table(versionsTable).Get(v.within(500*time.Millisecond), []byte("a"))
				v.must(err)
				v.verify()
			})
		})
	}
}

// B38. A person's word ends that wait too.
func TestAConfirmedTimeEndsAWaitByASecondedLeap(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		(&stage{trial: v.trial}).always(world.Lose, step(nil, "clock.read", nil))
		skew(day, v.nodes()...)
		time.Sleep(5 * time.Second)
		v.requireReadToWait("a")
		v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now().Add(day)))
		v.requireCount("a", 0)
	})
}
