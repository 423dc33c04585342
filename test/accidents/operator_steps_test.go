package accidents

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// operator follows the manual, on a cluster that is under load and has an off-site copy.
type operator struct {
	*cluster // The present site.
	luck     *rand.Rand
	bucket   *s3test.Server
	load     *load
	parent   string // The URL that the present copy was started with.
	points   []confirmedPoint
	numbers  int // The last that was given to a node, a table or a folder.
}

// confirmedPoint is one that `tern offsite sync` has reported, with the rows that it must have.
type confirmedPoint struct {
	tern.OffsitePoint
	folder string
	rows   map[string][]int
}

func TestTheOperatorsStepsInRandomOrderLoseNothing(t *testing.T) {
	testkit.Slow(t)
	o := &operator{luck: testkit.Rand(t), bucket: s3test.Start(t), numbers: len(threeStores)}
	o.cluster = newCluster(t, setup{env: s3test.Env()})
	o.fill("t")
	o.startCopy()
	steps := map[string]func(){
		"replace a disk": o.replaceDisk, "drain a storage node": o.drainStore, "drain a server": o.drainServer,
		"recover the master": o.recoverMaster, "restore a table": o.restoreTable, "lose the site": o.loseSite,
		"move the copy": o.moveCopy, "release": o.release,
	}
	order := slices.Sorted(maps.Keys(steps))
	o.luck.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	o.load = o.startLoad(o.name("load"))
	for _, step := range append(order, "move the copy", "release") { // Those two can undo what any other has confirmed.
		t.Log(time.Now().Format(time.TimeOnly), step)
		steps[step]()
		o.load.mustProgress()
	}
	o.load.stop()
	o.sync()
	o.mustSurvive()
	o.powerCut()
	for _, p := range o.points {
		t.Log(time.Now().Format(time.TimeOnly), "restore a point of", p.folder)
		site := o.foundFrom(p)
		site.must("reading a confirmed point", site.within(timeout, site.verifyTables))
		site.powerCut()
	}
}

func (o *operator) name(kind string) string {
	o.numbers++
	return fmt.Sprint(kind, o.numbers)
}

func (o *operator) pick(role string) string {
	nodes := slices.DeleteFunc(slices.Clone(o.members), func(node string) bool { return roleOf(node) != role })
	return nodes[o.luck.IntN(len(nodes))]
}

// do runs a command that must succeed, and decodes what it prints into result, unless that is nil.
func (c *cluster) do(result any, args ...string) {
	c.t.Helper()
	out, err := c.run(2*timeout, nil, append(args, "--json")...)
	if c.must("a step", err); result != nil {
		c.must("reading its output", json.Unmarshal(out, result))
	}
}

func (o *operator) replaceDisk() {
	store := o.pick("store")
	o.do(nil, "safe-to-stop", store, "--wait", "1m")
	o.stop(store)
	o.wipe(store)
	o.start(store)
	mustSay(o.cluster, "forget-disk", "status")
	o.do(nil, "check", "--wait", "1m")
	o.do(nil, "forget-disk", store)
}

func (o *operator) drainStore()  { o.replaceByDraining(o.pick("store")) }
func (o *operator) drainServer() { o.replaceByDraining(o.pick("server")) }

func (o *operator) replaceByDraining(old string) {
	added := o.name(roleOf(old))
	o.members = append(o.members, added)
	o.start(added)
	mustSay(o.cluster, added, "status", "--json")
	o.do(nil, "drain", old)
	o.without(old)
	o.stop(old)
	o.wipe(old)
}

// recoverMaster does so from a folder that lacks a table and a setting.
func (o *operator) recoverMaster() {
	o.snapshot("master1")
	o.fill(o.name("late"))
	var set, found tern.Settings
	o.do(&set, "settings", "--merge-after", "77m")
	o.crash("master1")
	o.rollBack("master1")
	o.do(nil, "recover-master", "--accept-loss", o.dir("master1"))
	o.start("master1")
	o.must("confirming", o.within(timeout, func() error { return o.tern("confirm-recovery") }))
	o.do(nil, "confirm-recovery", "--claim-bucket") // The folder was put back as files, as a clone's is.
	o.do(&found, "settings")
	testkit.Equal(o.t, "the settings", found, set)
	mustSay(o.cluster, "Copying to", "offsite", "start", o.parent)
	o.sync()
}

func (o *operator) status() (status tern.OffsiteStatus) {
	o.do(&status, "offsite", "status")
	return status
}

func (o *operator) sync() confirmedPoint {
	p := confirmedPoint{folder: o.status().URL, rows: maps.Clone(o.acked)}
	p.rows[o.load.name] = o.load.rows()
	o.do(&p.OffsitePoint, "offsite", "sync")
	o.points = append(o.points, p)
	return p
}

// justAfter returns a value for --before that chooses the point.
func (p confirmedPoint) justAfter() string {
	return time.UnixMicro(p.Ended + 1).UTC().Format(time.RFC3339Nano)
}

func (o *operator) startCopy() {
	o.parent = o.bucket.URL + "/" + o.name("copy")
	o.do(nil, "offsite", "start", o.parent)
}

func (o *operator) moveCopy() {
	o.do(nil, "offsite", "stop")
	o.must("fetching", o.within(timeout, func() error {
		if left := o.status().UnfetchedBytes; left > 0 {
			return fmt.Errorf("%d bytes are left", left)
		}
		return nil
	}))
	o.startCopy()
	o.sync()
}

// pathOf returns where a copy's objects are, below the bucket.
func (o *operator) pathOf(folder string) string { return strings.TrimPrefix(folder, o.bucket.URL) }

// slowFetches stands in for large tables: the next point is taken while restored ones still need a folder.
func (o *operator) slowFetches(folder string) (end func()) {
	ended := make(chan struct{})
	o.bucket.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, o.pathOf(folder)) && strings.Contains(r.URL.Path, "/files/") {
			select {
			case <-ended:
			case <-time.After(time.Second):
			}
		}
		pass(w)
	})
	return func() { close(ended) }
}

func (o *operator) restoreTable() {
	p, table := o.sync(), o.name("restored")
	defer o.slowFetches(p.folder)()
	o.do(nil, "offsite", "restore", "t", table, "--before", p.justAfter())
	o.acked[table] = slices.Clone(p.rows["t"])
	o.sync()
}

func (o *operator) loseSite() {
	p := o.sync()
	o.powerCut()
	o.load.stop()
	defer o.slowFetches(p.folder)()
	o.cluster = o.foundFrom(p)
	o.startCopy()
	o.load = o.startLoad(o.name("load"))
	o.sync()
}

// release deletes the folder that the site was founded from, if the cluster allows that.
// If it refuses for the sake of a copy that was left, the operator may give that one up first.
func (o *operator) release() {
	status, givesUp := o.status(), o.luck.IntN(2) == 0
	if status.Restore == nil {
		return
	}
	for refusal := o.tern("offsite", "release"); refusal != nil; refusal = o.tern("offsite", "release") {
		if !strings.Contains(refusal.Error(), "still needed") {
			o.must("releasing", refusal)
		}
		left := slices.IndexFunc(o.points, func(p confirmedPoint) bool {
			return p.folder != status.URL && p.folder != status.Restore.From && strings.Contains(refusal.Error(), p.folder)
		})
		if o.t.Log(refusal); left < 0 || !givesUp {
			return
		}
		o.giveUp(o.points[left].folder)
	}
	o.giveUp(status.Restore.From)
}

// giveUp deletes a copy's folder. The points of every other must still restore.
func (o *operator) giveUp(folder string) {
	testkit.Check(o.t, os.RemoveAll(filepath.Join(o.bucket.Dir, o.pathOf(folder))))
	o.points = slices.DeleteFunc(o.points, func(p confirmedPoint) bool { return p.folder == folder })
}

func (o *operator) foundFrom(p confirmedPoint) *cluster {
	c := newRig(o.t, "")
	c.env, c.members, c.acked = o.env, append([]string{"master1", "server1"}, threeStores...), maps.Clone(p.rows)
	c.serial = o.serial
	c.useMasters("master1")
	c.start(c.members...)
	c.must("starting a site", c.within(timeout, func() error { return c.listens("master1") }))
	c.do(nil, "init", "--from", p.folder, "--before", p.justAfter())
	return c
}

func (c *cluster) listens(node string) error {
	conn, err := new(net.Dialer).DialContext(c.ctx, "tcp", c.addr(node, "--listen"))
	if err != nil {
		return err
	}
	return conn.Close()
}
