package sim

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/snapshot"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// savedCopies is the copy of the masters' records that each storage node has saved last.
type savedCopies struct{ byNode sync.Map }

// saveAfter returns a setting.saveRecords for disks that take some time.
func (c *savedCopies) saveAfter(delay time.Duration) func(string, []byte) error {
	return func(node string, saved []byte) error {
		time.Sleep(delay)
		text, err := gzip.NewReader(bytes.NewReader(saved))
		if err != nil {
			return err
		}
		var records struct{ Values map[string]string }
		err = json.NewDecoder(text).Decode(&records)
		c.byNode.Store(node, records.Values)
		return err
	}
}

// count returns how many copies have an entry that matches.
func (c *savedCopies) count(matches func(key, value string) bool) (copies int) {
	for _, values := range c.byNode.Range {
		for key, value := range values.(map[string]string) {
			if matches(key, value) {
				copies++
				break
			}
		}
	}
	return copies
}

// A power cut may come at any deletion, and leave a recovery only those copies.
func TestSavedRecordsNeverNameADeletedSegment(t *testing.T) {
	var copies savedCopies
	s := oldRecordsSetting()
	s.saveRecords = copies.saveAfter(3 * time.Second)
	onStage(t, s, func(st *stage) {
		var removed atomic.Int64
		st.lieInWait(0, func(step world.Step) bool {
			name, ok := storefmt.ParseName(step.On)
			if step.What != "remove" || !ok || !name.Segment {
				return false
			}
			removed.Add(1)
			naming := copies.count(func(key, value string) bool {
				var seg registry.Segment
				return strings.HasPrefix(key, "/tern/segments/") && json.Unmarshal([]byte(value), &seg) == nil && seg.File == name.File
			})
			if naming >= registry.Quorum {
				t.Errorf("%d saved copies still name a segment that is deleted: %v", naming, step)
			}
			return false
		}, nil)
		for range 3 {
			oldRecordsWrite(st)
			time.Sleep(7 * time.Second) // The copies have the segment.
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
			time.Sleep(15 * time.Second)
		}
		if removed.Load() == 0 {
			t.Error("no segment has been deleted")
		}
	})
}

func TestSavedRecordsHaveATableOnceItIsMade(t *testing.T) {
	newTablesAreSaved(t, 20*time.Millisecond, registry.Quorum)
}

// Very large records take that long.
func TestBugATableIsMadeBeforeASlowSave(t *testing.T) { newTablesAreSaved(t, 2*time.Second, 1) }

func newTablesAreSaved(t *testing.T, saving time.Duration, want int) {
	var copies savedCopies
	s := calm()
	s.saveRecords = copies.saveAfter(saving)
	onStage(t, s, func(st *stage) {
		for i := range 5 {
			name := fmt.Sprint("new", i)
			st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}))
			ready := func(key, value string) bool {
				var table registry.Table
				return key == "/tern/tables/"+name && json.Unmarshal([]byte(value), &table) == nil && table.Stage == registry.Ready
			}
			if have := copies.count(ready); have < want {
				t.Errorf("%d saved copies have the table %s", have, name)
			}
		}
	})
}

// Two copies are enough, so a storage node that is frozen, off or slow to save holds up no change of a table.
func TestOneStorageNodeHoldsUpNoChangeOfATable(t *testing.T) {
	for _, fault := range []string{"frozen", "off", "saving"} {
		for victim := range 3 {
			t.Run(fmt.Sprint(fault, victim), func(t *testing.T) {
				var stuck sync.Map
				s := calm()
				s.saveRecords = func(node string, _ []byte) error {
					if _, ok := stuck.Load(node); ok {
						time.Sleep(time.Minute)
					}
					return nil
				}
				onStage(t, s, func(st *stage) {
					switch n := st.stores[victim]; fault {
					case "frozen":
						defer n.freeze()()
					case "off":
						defer n.powerOff(nil)()
					default:
						stuck.Store(n.Name, true)
						defer time.Sleep(time.Minute)
						defer stuck.Clear()
					}
					var worst time.Duration
					for i := range 12 {
						began, name := time.Now(), fmt.Sprint("new", i)
						st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}))
						st.put("a", name)
						st.expect("a", name)
						worst = max(worst, time.Since(began))
						time.Sleep(2 * time.Second)
					}
					if worst > time.Second {
						t.Errorf("a new table, a write and a read took %v", worst)
					}
				})
			})
		}
	}
}

// B20. While no copy can be saved, a recovery would go by the old ones. So all that they name must stay, and go once they are saved again.
func TestBugFilesAreDeletedThoughNoCopyCanBeSaved(t *testing.T) {
	var failing atomic.Bool
	s := oldRecordsSetting()
	s.saveRecords = func(string, []byte) error {
		if failing.Load() {
			return errors.New("the disk takes no copy")
		}
		return nil
	}
	onStage(t, s, func(st *stage) {
		var removed atomic.Int64
		time.Sleep(5 * time.Second)
		failing.Store(true)
		st.lieInWait(0, func(step world.Step) bool {
			if _, ok := storefmt.ParseName(step.On); ok && step.What == "remove" {
				removed.Add(1)
			}
			return false
		}, nil)
		for range 2 {
			oldRecordsWrite(st)
			st.must(st.admin.Compact(st.within(serviceLimit), notes))
			time.Sleep(20 * time.Second)
		}
		if n := removed.Load(); n > 0 {
			t.Errorf("%d copies of files have been deleted", n)
		}
		st.eventually(serviceLimit, func(ctx context.Context) error {
			status, err := st.admin.Status(ctx)
			if err == nil && !strings.Contains(strings.Join(status.Notes, "\n"), "no file is deleted until") {
				err = fmt.Errorf("the status does not say why nothing is deleted: %q", status.Notes)
			}
			return err
		})
		failing.Store(false)
		time.Sleep(20 * time.Second)
		if removed.Load() == 0 {
			t.Error("nothing has been deleted since the copies were saved")
		}
	})
}

func hasTable(name string) func(key, value string) bool {
	return func(key, value string) bool {
		return key == "/tern/tables/"+name && strings.Contains(value, string(registry.Ready))
	}
}

// B203. Other nodes stand in for the three that save the records. If none can, the change is not acknowledged.
func TestBugATableIsAcknowledgedWithNoSavedCopy(t *testing.T) {
	for _, fault := range []string{"down", "lost", "failing", "hanging", "all failing"} {
		t.Run(fault, func(t *testing.T) {
			var copies savedCopies
			var faulty sync.Map
			s := calm()
			s.Stores, s.saveRecords = 7, func(node string, saved []byte) error {
				if _, ok := faulty.Load(node); !ok {
					return copies.saveAfter(0)(node, saved)
				}
				if fault == "hanging" {
					time.Sleep(time.Minute)
				}
				return errors.New("the disk takes no copy")
			}
			onStage(t, s, func(st *stage) {
				defer time.Sleep(time.Minute)
				defer faulty.Clear()
				volume, err := st.registry.Volume(st.ctx, snapshot.SavingVolume)
				st.must(err)
				for _, n := range st.stores {
					if fault == "all failing" || slices.Contains(volume.Stores[:], n.Name) {
						faulty.Store(n.Name, true)
						if fault == "down" {
							n.kill()
							time.Sleep(10 * time.Second)
						}
					}
				}
				if fault == "lost" {
					st.loseSavers(3)
				}
				err = st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "new", Families: []tern.Family{{Name: "f"}}})
				if have := copies.count(hasTable("new")); err == nil && have < registry.Quorum || err != nil && fault != "all failing" {
					t.Errorf("%d saved copies have the table, whose creation gave %v", have, err)
				}
			})
		})
	}
}

// B212.
func TestBugSettingsDrainsAndInstancesAreAcknowledgedUnsaved(t *testing.T) {
	var copies savedCopies
	s := calm()
	s.Stores, s.saveRecords = 4, copies.saveAfter(100*time.Millisecond)
	onStage(t, s, func(st *stage) {
		mustBeSaved := func(key, part string, err error) {
			st.must(err)
			if have := copies.count(func(k, v string) bool { return k == key && strings.Contains(v, part) }); have < registry.Quorum {
				t.Errorf("%d saved copies have the change to %s", have, key)
			}
		}
		_, err := st.admin.ChangeSettings(st.within(serviceLimit), tern.SettingsChange{TabletBytes: new(int64(7654321))})
		mustBeSaved("/tern/settings", "7654321", err)
		_, err = st.admin.Drain(st.within(serviceLimit), st.servers[0].Name)
		mustBeSaved("/tern/draining/"+st.servers[0].Name, "", err)
		err = st.admin.ChangeInstances(st.within(serviceLimit), tern.InstancesChange{Add: []string{"another"}})
		mustBeSaved("/tern/instances", "another", err)
	})
}
