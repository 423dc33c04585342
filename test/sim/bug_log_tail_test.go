package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/test/sim/world"
)

// logTailDamages are things that happen to the log segments of one disk while its machine is off.
var logTailDamages = map[string]func(data []byte) []byte{
	"one bit flips in its last record": func(data []byte) []byte { data[len(data)-1] ^= 1; return data },
	"its file is cut short":            func(data []byte) []byte { return data[:0] },
}

func logTailDamage(n *node, damage func([]byte) []byte) {
	n.Disk().Damage(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".log0") && len(data) > 0 {
			return damage(data)
		}
		return data
	})
}

// logTailRequire lets a node boot 40 s after the others. Meanwhile the row may wait, but must not
// be answered wrongly. Once that node is back, with a sound copy, the row must be there.
func logTailRequire(st *stage, boot func(), row, want string) {
	st.t.Helper()
	began := time.Now()
	if got, err := get(st.within(40*time.Second), st.admin, row); err == nil && got != want {
		st.t.Errorf("while one storage node boots late, row %q is %.40q, and was acknowledged as %.40q", row, got, want)
	}
	time.Sleep(40*time.Second - time.Since(began))
	boot()
	time.Sleep(10 * time.Second)
	got, err := get(st.within(serviceLimit), st.admin, row)
	if st.must(err); got != want {
		st.t.Errorf("the node with a sound copy is back, and row %q is %.40q, and was acknowledged as %.40q", row, got, want)
	}
}

// Only the first disk loses anything. The third has every write, and only boots late.
func TestBugLogTailIsLostWhileItsOtherCopyBootsLate(t *testing.T) {
	for name, damage := range logTailDamages {
		t.Run("the second node is a moment behind, and on the first "+name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				time.Sleep(5 * time.Second) // Time for each node to note that its copy is not empty.
				hasten := st.always(world.Late, step(st.stores[1].Host, "sync", nil))
				st.put("a", "acknowledged")
				boot := st.stores[2].powerOff(nil)
				restore := st.blackout(nil)
				hasten()
				logTailDamage(st.stores[0], damage)
				restore()
				logTailRequire(st, boot, "a", "acknowledged")
			})
		})
		t.Run("the second node was down for a while, and on the first "+name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				second := st.stores[1].powerOff(nil)
				time.Sleep(10 * time.Second)
				st.put("a", "acknowledged")
				time.Sleep(30 * time.Second) // A tablet that is idle for a minute is flushed.
				boot := st.stores[2].powerOff(nil)
				restore := st.blackout(nil)
				logTailDamage(st.stores[0], damage)
				all(second, restore)()
				logTailRequire(st, boot, "a", "acknowledged")
			})
		})
	}
}

// storage.md says that an old disk passes only if it is less than about a second old. This one is 30 s
// old, and its node acknowledged 30 writes in that time, while it could not tell etcd its count.
func TestBugAnOldDiskPassesIfItsNodeMissedEtcd(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		second := st.stores[1].powerOff(nil)
		time.Sleep(10 * time.Second)
		heal := st.sever(hostsOf(st.stores[0]), []*world.Host{st.Etcd})
		old := st.stores[0].Disk().Clone()
		for range 30 {
			st.put("a", "acknowledged")
			time.Sleep(time.Second)
		}
		boot := st.stores[2].powerOff(nil)
		restore := st.blackout(nil)
		st.stores[0].SwapDisk(old)
		time.Sleep(time.Second)
		all(second, restore)()
		heal()
		logTailRequire(st, boot, "a", "acknowledged")
	})
}

// The opposite case: writes in flight are torn, and one node boots too late for the recovery. Nobody has lost anything.
func TestAPowerCutAndALateNodeRaiseNoDoubt(t *testing.T) {
	for late := range 3 {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			onStage(t, cramped(), func(st *stage) {
				luck := rand.New(rand.NewPCG(st.seed, 8))
				st.underLoad(func() {
					var hasten []func()
					for _, n := range st.stores {
						hasten = append(hasten, n.SlowDisk(between(luck, 0, 200*time.Millisecond)))
					}
					time.Sleep(between(luck, 2*time.Second, 4*time.Second))
					boot := st.stores[late].powerOff(luck)
					restore := st.blackout(luck)
					all(append(hasten, restore)...)()
					st.must(st.traffic.AwaitService(st.within(serviceLimit)))
					boot()
					time.Sleep(10 * time.Second)
					st.awaitNeed("acknowledged", false)
				})
				for _, alarm := range []string{"may have been acknowledged", "old copy", "acknowledged=true"} {
					if st.diary.count(alarm) > 0 {
						st.t.Errorf("a node has logged %q", alarm)
					}
				}
			})
		})
	}
}
