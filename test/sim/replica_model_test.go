package sim

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/chaos/history"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client"
	follow "github.com/terntables/tern/internal/client/replica"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

const mirrored = "mirrored"

// pair is a table at two sites. Its model is the source itself: each group of rows has one writer, who reads them after each change.
type pair struct {
	source, second *trial
	happened       *tally
	followers      []*followerProcess

	mu      sync.Mutex
	history map[string][]string // The states of each row at the source, in order.
	seen    map[string][]string // The same, as far as the second site has shown them.
	marks   int
}

// altered is the family that is changed and dropped under the writers. So they cannot know all its states, and it counts only when the sites must be equal.
const altered = "x"

var rowGroups = []string{"a", "b", "c", "d"}

func rowsOfGroup(group string) []string { return []string{group + "0", group + "1", group + "2"} }

func (tr *trial) newPair(second setting, happened *tally, cuts ...[]byte) *pair {
	second.clusterID, second.machine = "SECOND", "second-"
	p := &pair{source: tr, happened: happened, history: map[string][]string{}, seen: map[string][]string{}}
	p.second = &trial{cluster: startCluster(tr.t, tr.diary, second), setting: second, record: &history.History{Began: time.Now()}}
	tr.t.Cleanup(tr.destroy) // Before the second site's own, which waits for an hour.
	p.second.open()
	two := tern.Rule{MaxVersions: 2}
	families := []tern.Family{{Name: "all"}, {Name: "two", Rule: two}, {Name: "sum", Rule: two, Aggregate: tern.Sum}, {Name: altered, Rule: two}}
	tr.must(tr.admin.CreateTable(tr.within(serviceLimit), tern.Schema{Name: mirrored, Families: families}, cuts...))
	tr.must(tr.admin.EnableStream(tr.within(serviceLimit), mirrored, day))
	for _, group := range rowGroups {
		for _, row := range rowsOfGroup(group) {
			p.history[row] = []string{""}
		}
	}
	return p
}

// stateOf leaves a family out, unless that is empty.
func stateOf(row tern.Row, without string) string {
	var s strings.Builder
	for _, c := range row.Cells {
		if c.Family != without {
			fmt.Fprintf(&s, "%s:%s@%d=%.12q ", c.Family, c.Qualifier, c.Timestamp, c.Value)
		}
	}
	return s.String()
}

func statesOf(ctx context.Context, table *tern.Table, prefix, without string) (map[string]string, error) {
	states := map[string]string{}
	for row, err := range table.Scan(ctx, tern.Prefix([]byte(prefix))) {
		if err != nil {
			return nil, err
		}
		states[string(row.Key)] = stateOf(row, without)
	}
	return states, nil
}

func (p *pair) note(to map[string][]string, states map[string]string, groups ...string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, group := range groups {
		for _, row := range rowsOfGroup(group) {
			if n := len(to[row]); n == 0 || to[row][n-1] != states[row] {
				to[row] = append(to[row], states[row])
			}
		}
	}
}

// someMutations use few columns and timestamps, so that puts push versions out, and deletes make room for more.
func (p *pair) someMutations(r *rand.Rand) (mutations []tern.Mutation) {
	p.mu.Lock()
	p.marks++
	mark := fmt.Append(nil, p.marks)
	p.mu.Unlock()
	for range 1 + r.IntN(3) {
		family, qualifier, ts := pick(r, []string{"all", "two", "two", "sum", altered}), []byte{'p' + byte(r.IntN(2))}, tern.Timestamp(1000*r.IntN(6))
		switch dice := r.IntN(100); {
		case dice < 1:
			mutations = append(mutations, tern.DeleteRow())
		case dice < 3:
			mutations = append(mutations, tern.DeleteFamily(family))
		case dice < 25:
			mutations = append(mutations, tern.DeleteVersions(family, qualifier, ts, ts+tern.Timestamp(1000+1000*r.IntN(2))))
		case family == "sum":
			mutations = append(mutations, tern.Add(family, qualifier, ts, 1+r.Int64N(9)))
		case dice < 30:
			mutations = append(mutations, tern.Put(family, qualifier, ts, fmt.Appendf(nil, "%-2000s", mark)))
		default:
			mutations = append(mutations, tern.Put(family, qualifier, ts, mark))
		}
	}
	return append(mutations, tern.Put("all", []byte("mark"), 0, mark))
}

// writer returns the task that alone changes a group's rows. Once it has ended, their history is whole.
func (p *pair) writer(group string, r *rand.Rand) func(context.Context) {
	c, err := p.source.connect(p.source.within(serviceLimit))
	p.source.must(err)
	table := c.Table(mirrored)
	return func(ctx context.Context) {
		for backoff.Sleep(ctx, between(r, 0, 300*time.Millisecond)) == nil {
			if r.IntN(40) == 0 { // One that may be at work still is repeated.
				rows := tern.Prefix([]byte(pick(r, append(rowsOfGroup(group), group))))
				err := backoff.While(p.source.ctx, func(err error) bool { return !errors.Is(err, tern.ErrPrecondition) }, func() error {
					return c.DropRows(p.source.within(serviceLimit), mirrored, rows)
				})
				p.count("a drop", err)
			} else {
				var batch tern.Batch
				for _, row := range rowsOfGroup(group)[r.IntN(3):] {
					batch.Add([]byte(row), p.someMutations(r)...)
				}
				p.count("a write", table.Write(p.source.within(someTimeout(r)), &batch))
			}
			_ = backoff.Until(p.source.ctx, func() error {
				states, err := statesOf(p.source.within(serviceLimit), table, group, altered)
				if err == nil {
					p.note(p.history, states, group)
				}
				return err
			})
		}
	}
}

func (p *pair) count(what string, err error) {
	if err == nil {
		p.happened.add(what+" at the source", 1)
	}
}

// keepAltering changes the source's families, and rearranges the table at both sites.
func (p *pair) keepAltering(ctx context.Context, r *rand.Rand) {
	for backoff.Sleep(ctx, between(r, 0, 1500*time.Millisecond)) == nil {
		ctx, cancel := context.WithTimeout(ctx, someTimeout(r))
		rule := tern.Rule{MaxVersions: r.IntN(4)}
		switch add, drop := tern.AddFamily(altered, rule), tern.DropFamily(altered); r.IntN(8) {
		case 0:
			changes := pick(r, [][]tern.Change{{drop, add}, {drop}, {tern.SetProtected(false)}, {tern.SetRule(altered, rule)}, {tern.SetRule(altered, rule)}})
			p.count("a change of families", p.source.admin.AlterTable(ctx, mirrored, changes...))
		case 1:
			p.count("a change of families", p.source.admin.AlterTable(ctx, mirrored, add))
		default:
			_ = pick(r, chores[:5]).do(ctx, pick(r, []*trial{p.source, p.second}), r, mirrored, []byte(pick(r, rowsOfGroup(pick(r, rowGroups)))))
		}
		cancel()
	}
}

// look reads the second site.
func (p *pair) look(ctx context.Context) error {
	states, err := statesOf(ctx, p.second.admin.Table(mirrored), "", altered)
	if err == nil {
		p.note(p.seen, states, rowGroups...)
		p.happened.add("a read at the second site", 1)
	}
	return err
}

func (p *pair) keepLooking(ctx context.Context) {
	for backoff.Sleep(ctx, 40*time.Millisecond) == nil {
		_ = p.look(ctx)
	}
}

// intrude tries some change that only a follower may make, and requires that it fails.
func (p *pair) intrude(ctx context.Context, c *tern.Client, kind int) error {
	table, row, put := c.Table(mirrored), []byte("a0"), []tern.Mutation{tern.Put("all", []byte("intruder"), 0, nil)}
	var err error
	switch kind {
	case 0:
		var batch tern.Batch
		batch.Add(row, put...)
		err = table.Write(ctx, &batch)
	case 1:
		_, err = table.CheckAndMutate(ctx, row, tern.InFamily("all"), put, put)
	case 2:
		_, err = table.Increment(ctx, row, "all", []byte("intruder"), 1)
	case 3:
		err = c.DropRows(ctx, mirrored, tern.Prefix([]byte("a")))
	}
	if err == nil {
		p.source.t.Errorf("a table that is closed to writers took a change of kind %d", kind)
	}
	return err
}

const kindsOfIntrusion = 4

func (p *pair) keepIntruding(ctx context.Context, r *rand.Rand) {
	for backoff.Sleep(ctx, between(r, 0, time.Second)) == nil {
		if errors.Is(p.intrude(ctx, p.second.admin, r.IntN(kindsOfIntrusion)), tern.ErrPrecondition) {
			p.happened.add("a refusal at the second site", 1)
		}
	}
}

// checkHistory requires that each row has been seen only as the source's once was, and in that order.
func (p *pair) checkHistory() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, row := range slices.Sorted(maps.Keys(p.seen)) {
		rest := p.history[row]
		for _, state := range p.seen[row] {
			at := slices.Index(rest, state)
			if at < 0 {
				p.source.t.Errorf("the second site's row %s went from {%s} to {%s}. The source's was so earlier: %v", row, rest[0], state, slices.Contains(p.history[row], state))
				break
			}
			rest = rest[at:]
		}
	}
}

// awaitToken makes a consistency token at one site, and waits until another says that it has arrived.
func (p *pair) awaitToken(made, checked *trial) {
	request := &wire.ConsistencyRequest{Name: mirrored}
	p.source.eventually(repairLimit, func(ctx context.Context) error {
		site := checked
		if request.Token == "" {
			site = made
		}
		reply, err := client.AskLeader(ctx, client.Public.Inner(site.admin), wire.Consistency, request)
		if err == nil && !reply.Consistent {
			request.Token, err = cmp.Or(request.Token, reply.Token), errors.New("the token is not consistent")
		}
		return err
	})
}

func (p *pair) requireEqual() {
	var states [2]map[string]string
	var schemas [2]string
	for i, site := range []*trial{p.second, p.source} {
		site.eventually(serviceLimit, func(ctx context.Context) (err error) {
			if states[i], err = statesOf(ctx, site.admin.Table(mirrored), "", ""); errors.Is(err, tern.ErrPrecondition) {
				site.must(err)
			}
			table, undescribed := site.admin.DescribeTable(ctx, mirrored)
			schemas[i] = fmt.Sprint(table.Families, table.Protected, table.MaxFuture)
			return cmp.Or(err, undescribed)
		})
	}
	if schemas[0] != schemas[1] {
		p.source.t.Errorf("the table is %s at the source, and %s at the second site", schemas[1], schemas[0])
	}
	for row := range maps.Keys(states[0]) {
		states[1][row] += ""
	}
	for _, row := range slices.Sorted(maps.Keys(states[1])) {
		if states[0][row] != states[1][row] {
			p.source.must(fmt.Errorf("row %s is {%s} at the source, and {%s} at the second site", row, states[1][row], states[0][row]))
		}
	}
	p.happened.add("the sites were compared", 1)
}

// bridge returns a task that writes one row for each message, and then commits the offset, as a Kafka bridge does.
func (p *pair) bridge() func(context.Context) {
	site, ctx := p.source, p.source.within(serviceLimit)
	_, err := client.Public.Inner(site.admin).CreateTable(ctx, wire.OffsetsTable(mirrored, 0))
	site.must(err)
	id, err := site.admin.TableID(ctx, mirrored)
	site.must(err)
	offset := schema.Offset{Feed: schema.Feed{Topic: "fleet", TopicID: "1"}}
	put := func(ctx context.Context, table string, row []byte, family string, value []byte) error {
		var batch tern.Batch
		batch.Add(row, tern.Put(family, nil, 0, value))
		return backoff.Until(ctx, func() error { return site.admin.Table(table).Write(ctx, &batch) })
	}
	return func(ctx context.Context) {
		for backoff.Sleep(ctx, 200*time.Millisecond) == nil && put(ctx, mirrored, fmt.Appendf(nil, "message %d", offset.Next), "all", nil) == nil {
			offset.Next++
			value, _ := json.Marshal(offset)
			_ = put(ctx, mirrored+access.OffsetsSuffix, wire.OffsetRow(wire.OffsetsOwner("SIMULATED", ids.Table(id)), offset.Key()), wire.OffsetFamily, value)
		}
	}
}

// checkOffsets requires that the promoted table has every message before its offset, and returns that.
func (p *pair) checkOffsets() (next int64) {
	p.second.eventually(serviceLimit, func(ctx context.Context) error {
		offsets, err := p.second.admin.KafkaOffsets(ctx, mirrored)
		rows, unread := statesOf(ctx, p.second.admin.Table(mirrored), "message", "")
		if err = cmp.Or(err, unread); err != nil {
			return err
		}
		for offset := range offsets.All() {
			next = offset.Next
		}
		for i := range next {
			if rows[fmt.Sprint("message ", i)] == "" {
				p.source.t.Errorf("the second site's offset is %d, and it lacks message %d", next, i)
				break
			}
		}
		if offsets.Coverage != schema.OffsetsComplete {
			p.source.t.Errorf("a bridge would not know where to begin: %+v", offsets)
		}
		return nil
	})
	return next
}

// followerProcess is one machine, which is a host in the world of each site.
type followerProcess struct {
	*pair
	name   string
	hosts  [2]*world.Host // At the source, and at the second site.
	config follow.Config
	cancel context.CancelFunc
	ended  chan error // Gets what Follow returns, unless it is killed.
}

func (p *pair) newFollower(config follow.Config) *followerProcess {
	f := &followerProcess{pair: p, name: fmt.Sprint("follower-", len(p.followers)+1), config: config, ended: make(chan error, 1)}
	for i, site := range []*trial{p.source, p.second} {
		f.hosts[i] = site.NewHost(f.name)
		site.clients = append(site.clients, f.hosts[i])
	}
	f.hosts[0].DelaySending(50 * time.Millisecond)
	p.followers = append(p.followers, f)
	return f
}

func (f *followerProcess) start() {
	var ctx context.Context
	ctx, f.cancel = context.WithCancel(f.source.ctx)
	var clients [2]*client.Client
	var pools [2]*rpc.Pool
	var dead <-chan struct{}
	for i, site := range []*trial{f.source, f.second} {
		var seeds []string
		for _, n := range site.masters {
			seeds = append(seeds, n.Name)
		}
		process := f.hosts[i].Start()
		pools[i], dead = rpc.NewPool(process), process.Dead()
		clients[i] = client.New(pools[i], seeds)
	}
	config := f.config
	config.Table, config.Source, config.Target, config.Log = cmp.Or(config.Table, mirrored), clients[0], clients[1], f.source.diary.logger(f.name, dead)
	go func() {
		defer pools[0].Close()
		defer pools[1].Close()
		if err := follow.Follow(ctx, config); ctx.Err() == nil {
			f.ended <- err
		}
	}()
}

func (f *followerProcess) kill() (restart func()) {
	f.hosts[0].Kill()
	f.hosts[1].Kill()
	f.cancel()
	return f.start
}

// result waits for the follower to end by itself.
func (f *followerProcess) result() error {
	select {
	case err := <-f.ended:
		return err
	case <-time.After(2 * serviceLimit):
		f.source.must(fmt.Errorf("%s has not ended", f.name))
		return nil
	}
}

// suffer harms the follower and its links, one fault at a time. Some strike just as it sends a call to the second site.
func (f *followerProcess) suffer(ctx context.Context, r *rand.Rand) {
	for backoff.Sleep(ctx, between(r, 0, 6*time.Second)) == nil {
		name := pick(r, []string{"kill", "kill", "pause", "cut from the source", "cut from the second site"})
		begin := map[string]func() func(){
			"kill":                     f.kill,
			"pause":                    func() func() { return all(f.hosts[0].Pause(), f.hosts[1].Pause()) },
			"cut from the source":      func() func() { return f.source.sever(f.hosts[:1], hostsOf(f.source.nodes()...)) },
			"cut from the second site": func() func() { return f.second.sever(f.hosts[1:], hostsOf(f.second.nodes()...)) },
		}[name]
		if r.IntN(3) > 0 {
			f.awaitCall(ctx, pick(r, []string{"write", "write", "drop-rows", "advance-replica"}))
			time.Sleep(between(r, 0, 4*f.second.latency))
		}
		lasts := between(r, 0, pick(r, []time.Duration{time.Second, longestFault}))
		f.source.diary.add("FAULT: %s: %s, for %v", name, f.name, lasts)
		f.happened.add("follower: "+name, 1)
		end := begin()
		_ = backoff.Sleep(ctx, lasts)
		end()
	}
}

// awaitCall returns when the follower sends one to the second site, or after a few seconds.
func (f *followerProcess) awaitCall(ctx context.Context, method string) {
	sent := make(chan struct{})
	signal := sync.OnceFunc(func() { close(sent) })
	defer f.second.Intercept(func(s world.Step) world.Fate {
		if s.Host == f.hosts[1] && s.What == method {
			signal()
		}
		return world.Proceed
	})()
	select {
	case <-sent:
	case <-time.After(4 * time.Second):
	case <-ctx.Done():
	}
}
