package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
)

// B38. The machines agree on the length of the outage, and have yet to do so for long enough.
func TestBugCellsOutliveAnOutageWhileItIsBeingProven(t *testing.T) {
	for _, outage := range []time.Duration{20 * time.Second, 6 * time.Minute} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: outage}}}}))
				v.putFleeting()
				restore := v.blackout(nil)
				time.Sleep(outage + 2*time.Second)
				restore()
				back := time.Now()
				table := v.admin.Table(fleeting)
				v.must(table.Put(v.within(serviceLimit), []byte("b"), "f", nil, nil))
				if row, err := table.Get(v.within(time.Second), []byte("b")); err != nil || len(row.Cells) != 1 {
					t.Errorf("a read of a live cell gave %v, %v", row.Cells, err)
				}
				v.requireFleeting(0, "just after the outage")
				if took := time.Since(back); took > 45*time.Second {
					t.Errorf("the read was answered %v after the power came back", took)
				}
			})
		})
	}
}

// B38. A read that waits for the proof gets its cell if the clocks were wrong.
func TestAReadThatWaitsForAnOutageGetsItsCellIfThereWasNone(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: fleeting, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: time.Hour}}}}))
		v.putFleeting()
		restore := v.blackout(nil)
		time.AfterFunc(20*time.Second, skew(day, v.nodes()...))
		restore()
		back := time.Now()
		v.requireFleeting(1, "after a boot with fast clocks")
		if took := time.Since(back); took > 25*time.Second {
			t.Errorf("the read was answered %v after the power came back", took)
		}
	})
}
