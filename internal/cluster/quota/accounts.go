package quota

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/rpc/access"
)

// Costs are in seconds of a token's whole limit.
const (
	// burst is the debt beyond which a token's calls wait.
	burst = 1.0
	// answerCost ends an answer to a read, so that a long scan is slowed evenly.
	answerCost = 0.1
)

const (
	// usedOver is about the time over which Demand.Used is averaged.
	usedOver = 2 * time.Second
	// forgetAfter is how long an account outlasts its last call, if it has no debt.
	forgetAfter = time.Minute
)

// Ledger is one server's accounts. It is safe for concurrent use, and the zero value is ready.
type Ledger struct {
	ruling   atomic.Pointer[Ruling]
	accounts sync.Map // From a token's identity to its *bucket.
}

// Obey replaces the ruling, unless the master has none yet.
func (l *Ledger) Obey(r *Ruling) {
	if r != nil {
		l.ruling.Store(r)
	}
}

var noRuling Ruling

func (l *Ledger) ruled() *Ruling { return cmp.Or(l.ruling.Load(), &noRuling) }

// CheckRoom fails if a table is full.
func (l *Ledger) CheckRoom(table ids.Table) error {
	size := l.ruled().Tables[table]
	if !size.Full() {
		return nil
	}
	return errs.New(errs.Precondition, "the table holds %s, and its size limit is %s: drop rows, or raise the limit with 'tern table alter --max-bytes'",
		humanize.IBytes(uint64(size.Bytes)), humanize.IBytes(uint64(size.Limit)))
}

// NeedsFlush reports whether only a flush can tell if a table is full.
func (l *Ledger) NeedsFlush(table ids.Table) bool {
	size := l.ruled().Tables[table]
	return size.Bytes < size.Limit && size.Bytes+size.Unflushed >= size.Limit
}

// Usage returns what the server is to report. It forgets the accounts that are not in use.
func (l *Ledger) Usage(measure func(ids.Table) Holding) Usage {
	u := Usage{Tokens: map[string]Demand{}, Holdings: map[ids.Table]Holding{}, Ruled: map[ids.Table]int64{}}
	for table, size := range l.ruled().Tables {
		u.Ruled[table] = size.Bytes
		if h := measure(table); h != (Holding{}) {
			u.Holdings[table] = h
		}
	}
	for name, b := range l.accounts.Range {
		if demand, inUse := b.(*bucket).demand(); inUse {
			u.Tokens[name.(string)] = demand
		} else {
			l.accounts.Delete(name)
		}
	}
	return u
}

// Account is that of one token. The zero value allows everything.
type Account struct {
	bucket *bucket
	token  *access.Token
}

// Account returns that of a call's caller.
func (l *Ledger) Account(ctx context.Context) Account {
	caller := access.CallerOf(ctx)
	token, identity := caller.Token, caller.Identity()
	if token == nil || !token.Limited() {
		return Account{}
	}
	b, found := l.accounts.Load(identity)
	if !found {
		b, _ = l.accounts.LoadOrStore(identity, &bucket{ledger: l, token: identity, called: time.Now()})
	}
	return Account{b.(*bucket), token}
}

// Limited reports whether anything is counted.
func (a Account) Limited() bool { return a.bucket != nil }

func (a Account) cost(rows, bytes int64) (seconds float64) {
	if limit := a.token.RowsPerSecond; limit > 0 {
		seconds = float64(rows) / float64(limit)
	}
	if limit := a.token.BytesPerSecond; limit > 0 {
		seconds = max(seconds, float64(bytes)/float64(limit))
	}
	return seconds
}

// Enough reports whether one answer to a read has come to its end.
func (a Account) Enough(rows, bytes int64) bool {
	return a.Limited() && a.cost(rows, bytes) >= answerCost
}

// Spend counts work that has been done.
func (a Account) Spend(rows, bytes int64) {
	if a.Limited() {
		a.bucket.add(a.cost(rows, bytes), math.Inf(1))
	}
}

// Payment is what a call has paid in advance.
type Payment struct {
	account Account
	cost    float64
}

// Settle gives back all but the cost of so many rows and bytes, since the others were refused. It is called at most once.
func (p Payment) Settle(rows, bytes int) {
	if a := p.account; a.Limited() {
		a.bucket.add(a.cost(int64(rows), int64(bytes))-p.cost, math.Inf(1))
	}
}

// Admit counts a call, however large it is, if the token's earlier calls are paid for. Otherwise it refuses with an error that clients wait out.
func (a Account) Admit(rows, bytes int) (Payment, error) {
	if !a.Limited() {
		return Payment{}, nil
	}
	cost := a.cost(int64(rows), int64(bytes))
	if wait := a.bucket.add(cost, burst); wait > 0 {
		return Payment{}, a.refusal(wait)
	}
	return Payment{a, cost}, nil
}

func (a Account) refusal(wait time.Duration) error {
	var limits []string
	if n := a.token.RowsPerSecond; n > 0 {
		limits = append(limits, fmt.Sprint(n, " rows"))
	}
	if n := a.token.BytesPerSecond; n > 0 {
		limits = append(limits, humanize.IBytes(uint64(n)))
	}
	return admit.Refusal(errs.OfToken, wait, fmt.Sprintf("the token %q is over its limit of %s a second: slow down", a.token.Name, strings.Join(limits, " and ")))
}

// bucket is a leaky bucket, which drains at the server's share of a token's limit.
type bucket struct {
	ledger  *Ledger
	token   string
	batches batches

	mu      sync.Mutex // Guards the fields below.
	debt    float64
	used    float64   // As in Demand.
	drained time.Time // When those two were brought up to date.
	called  time.Time
}

// drain needs b.mu, and returns the share.
func (b *bucket) drain() float64 {
	now, share := time.Now(), cmp.Or(b.ledger.ruled().Shares[b.token], 1)
	elapsed := now.Sub(b.drained).Seconds()
	b.debt, b.used, b.drained = max(b.debt-share*elapsed, 0), max(b.used, 0)*math.Exp(-elapsed/usedOver.Seconds()), now
	return share
}

// add adds a cost, unless the debt is over most. It then returns for how long that will be so.
func (b *bucket) add(cost, most float64) (wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	share := b.drain()
	if b.called = b.drained; b.debt > most {
		return time.Millisecond + time.Duration(min((b.debt-most)/share, time.Hour.Seconds())*float64(time.Second))
	}
	b.debt, b.used = b.debt+cost, b.used+cost/usedOver.Seconds()
	return 0
}

// demand asks for more before any call has to wait.
func (b *bucket) demand() (_ Demand, inUse bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.drain()
	return Demand{Used: b.used, Hungry: b.debt > burst/2}, b.debt > 0 || time.Since(b.called) < forgetAfter
}

// EntryBytes returns the size of each entry of a well-formed write, whose cells are loaded. sizes is as in wire.WriteRequest.Entries.
func EntryBytes(cells *block.Block, sizes []int) []int {
	bytes, next := make([]int, cmp.Or(len(sizes), cells.Len())), 0
	for i := range bytes {
		end := next + 1
		if len(sizes) > 0 {
			end = next + max(sizes[i], -sizes[i])
		}
		for ; next < min(end, cells.Len()); next++ {
			bytes[i] += cells.CellSize(next)
		}
	}
	return bytes
}
