package client

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Describe returns the definition that is in force for a table. It needs no master, unless the table is being dropped.
func (c *Client) Describe(ctx context.Context, name string) (*schema.Table, error) {
	return c.describe(ctx, &wire.TableName{Name: name})
}

// target returns the record at which a change or a drop is to be aimed. It may not be in force yet.
func (c *Client) target(ctx context.Context, name string) (*schema.Table, error) {
	return c.describe(ctx, &wire.TableName{Name: name, Unfinished: true})
}

func (c *Client) describe(ctx context.Context, request *wire.TableName) (table *schema.Table, err error) {
	err = c.retrying(ctx, func() error {
		table, err = locate.Ask(ctx, c.directory, wire.Describe, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	return table, c.options.Instance.CheckTable(table)
}

// CreateTable makes a table.
func (c *Client) CreateTable(ctx context.Context, r *wire.CreateTableRequest) (*schema.Table, error) {
	return toLeader(ctx, c, wire.CreateTable, r, atMostOnce)
}

// AlterTable makes all the changes or none. Like every call that can destroy data, it first
// finds out which table has the name, so that if it arrives late it spares a later one.
func (c *Client) AlterTable(ctx context.Context, r *wire.AlterTableRequest) (*schema.Table, error) {
	var limit *late.Limit
	if slices.ContainsFunc(r.Changes, func(c schema.Change) bool { return c.Op == schema.Drop }) {
		limit = confirming()
	}
	return onLatest(ctx, r.Name, c.target, func(table *schema.Table) (*schema.Table, error) {
		if _, err := c.consent(table); err != nil {
			return nil, err
		}
		aimed := *r
		aimed.ID, aimed.Version = table.ID, table.Version
		return toLeaderWithin(ctx, c, wire.AlterTable, &aimed, atMostOnce, limit)
	})
}

// onLatest makes a change that holds only for the definition that it is given, and so undoes
// no later one if it arrives late. It looks again if another change has come in between.
func onLatest[Reply any](ctx context.Context, name string,
	describe func(context.Context, string) (*schema.Table, error), change func(*schema.Table) (*Reply, error),
) (reply *Reply, refusal error) {
	for tried := new(schema.Table); ; {
		table, err := describe(ctx, name)
		if err != nil {
			return nil, err
		} else if table.ID == tried.ID && table.Version == tried.Version {
			return nil, refusal
		}
		if reply, refusal = change(table); !errs.Is(refusal, errs.Precondition) {
			return reply, refusal
		}
		tried = table
	}
}

// DropTable deletes a table and all that it holds.
func (c *Client) DropTable(ctx context.Context, name string) error {
	defer c.maps.Delete(name)
	table, err := c.target(ctx, name)
	if err != nil {
		return err
	}
	return onlyError(toLeaderWithin(ctx, c, wire.DropTable, &wire.TableName{Name: name, ID: table.ID}, atMostOnce, confirming()))
}

// confirming returns the limit for a drop of a table or a family. Its terms are renewed, and the master commits it only on a renewal.
func confirming() *late.Limit { return &late.Limit{Length: dropLimit} }

// ListTables returns the definition of every table.
func (c *Client) ListTables(ctx context.Context) ([]schema.Table, error) {
	tables, err := toLeader(ctx, c, wire.ListTables, &rpc.None{}, repeatable)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(*tables, func(t schema.Table) bool { return !c.options.Instance.Shows(t.Instance) }), nil
}

// dropLimit is how long the orders of a drop may be applied after their last renewal. A drop whose outcome is unknown waits
// that out, if it cannot be cancelled. It doubles if renewals keep coming too late, but not for one pause of a node.
const dropLimit, maxDoublings = time.Second, 10

// Flush writes a table's buffers to files.
func (c *Client) Flush(ctx context.Context, name string) error {
	return onlyError(toLeader(ctx, c, wire.Flush, &wire.TableName{Name: name}, repeatable))
}

// Compact merges the files of each of a table's tablets. Given rows, it takes only the files that have those.
func (c *Client) Compact(ctx context.Context, name string, rows ...keys.Range) error {
	return onlyError(toLeader(ctx, c, wire.Compact, &wire.CompactRequest{Name: name, Rows: rows}, repeatable))
}

// Split cuts the tablet that holds key at that key.
func (c *Client) Split(ctx context.Context, name string, key []byte) error {
	return onlyError(toLeader(ctx, c, wire.Split, &wire.TabletRequest{Name: name, Key: key}, atMostOnce))
}

// Move gives the tablet that holds key to the server of that name.
func (c *Client) Move(ctx context.Context, name string, key []byte, server string) error {
	return onlyError(toLeader(ctx, c, wire.Move, &wire.TabletRequest{Name: name, Key: key, Server: server}, atMostOnce))
}

// Merge joins the tablet that holds key with its right neighbour.
func (c *Client) Merge(ctx context.Context, name string, key []byte) error {
	return onlyError(toLeader(ctx, c, wire.Merge, &wire.TabletRequest{Name: name, Key: key}, atMostOnce))
}

// Check looks for what is wrong with the cluster.
func (c *Client) Check(ctx context.Context) (*wire.CheckReply, error) {
	return toLeader(ctx, c, wire.Check, &rpc.None{}, repeatable)
}

// ForgetDisk gives up a storage node's earlier disk.
func (c *Client) ForgetDisk(ctx context.Context, name string) error {
	return onlyError(toLeader(ctx, c, wire.ForgetDisk, &wire.NodeName{Name: name}, atMostOnce))
}

// ForgetStore declares a storage node lost.
func (c *Client) ForgetStore(ctx context.Context, name string) error {
	return onlyError(toLeader(ctx, c, wire.ForgetStore, &wire.NodeName{Name: name}, idempotent))
}

// Drain marks or unmarks a node as one to be emptied, and says what is left on it.
func (c *Client) Drain(ctx context.Context, request *wire.DrainRequest) (*wire.Drainage, error) {
	return toLeader(ctx, c, wire.Drain, request, idempotent)
}

// AcceptLoss ends a dead server's log where the copies that are left do.
func (c *Client) AcceptLoss(ctx context.Context, server string) error {
	return onlyError(toLeader(ctx, c, wire.AcceptLoss, &wire.NodeName{Name: server}, atMostOnce))
}

// ConfirmTime says that the machines' clocks are right, if they are near a time. It returns what ending the lag of expiry deletes.
func (c *Client) ConfirmTime(ctx context.Context, request *wire.ConfirmTimeRequest) (*wire.Overdue, error) {
	return toLeader(ctx, c, wire.ConfirmTime, request, idempotent)
}

// ClaimBucket says that no other cluster needs the files in the bucket. It is never resent, since a second one could pass over another copy's notice.
func (c *Client) ClaimBucket(ctx context.Context) error {
	return onlyError(toLeader(ctx, c, wire.ClaimBucket, &rpc.None{}, atMostOnce))
}

// ConfirmRecovery lets the masters delete files again. It is never resent, since a second one could confirm a later recovery.
func (c *Client) ConfirmRecovery(ctx context.Context) error {
	return onlyError(toLeader(ctx, c, wire.ConfirmRecovery, &rpc.None{}, atMostOnce))
}

// RemoveMaster takes a master out of etcd's members.
func (c *Client) RemoveMaster(ctx context.Context, name string) error {
	return onlyError(toLeader(ctx, c, wire.RemoveMaster, &wire.NodeName{Name: name}, atMostOnce))
}

// Status returns the leading master's view of the cluster.
func (c *Client) Status(ctx context.Context) (*wire.Status, error) {
	return toLeader(ctx, c, wire.GetStatus, &rpc.None{}, repeatable)
}

// Top returns the busiest tables, tablets and callers.
func (c *Client) Top(ctx context.Context) (*wire.Top, error) {
	return toLeader(ctx, c, wire.GetTop, &rpc.None{}, repeatable)
}

// StatusBeforeStop is Status with what it takes to tell whether a node can be stopped.
func (c *Client) StatusBeforeStop(ctx context.Context, node string) (*wire.Status, error) {
	return toLeader(ctx, c, wire.GetStatusBeforeStop, &wire.NodeName{Name: node}, repeatable)
}

// Settings returns the cluster's settings.
func (c *Client) Settings(ctx context.Context) (*wire.Settings, error) {
	return toLeader(ctx, c, wire.GetSettings, &rpc.None{}, repeatable)
}

// ChangeSettings changes some, and returns all.
func (c *Client) ChangeSettings(ctx context.Context, change wire.SettingsChange) (*wire.Settings, error) {
	return toLeader(ctx, c, wire.ChangeSettings, &change, idempotent)
}

// SetSettings replaces them.
func (c *Client) SetSettings(ctx context.Context, settings *wire.Settings) error {
	return onlyError(toLeader(ctx, c, wire.SetSettings, settings, idempotent))
}

// AskLeader makes any call to the leading master that changes nothing.
func AskLeader[Request, Reply any](ctx context.Context, c *Client, method rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	return toLeader(ctx, c, method, request, repeatable)
}

func onlyError(_ *rpc.None, err error) error { return err }

// resending says whether a call whose outcome is unknown may be made again.
type resending int

const (
	atMostOnce resending = iota
	repeatable           // It changes nothing that a client can see.
	idempotent           // It does, so after one unknown outcome no failure is a refusal.
)

func toLeader[Request, Reply any](
	ctx context.Context, c *Client, method rpc.Method[Request, Reply], request *Request, again resending,
) (*Reply, error) {
	return toLeaderWithin(ctx, c, method, request, again, nil)
}

// toLeaderWithin is toLeader for a change that the master passes on. The limit may be nil.
func toLeaderWithin[Request, Reply any](
	ctx context.Context, c *Client, method rpc.Method[Request, Reply], request *Request, again resending, limit *late.Limit,
) (reply *Reply, err error) {
	if p := c.options.Prompt; p != nil && again == atMostOnce {
		if err := p.CallerWaits(ctx); err != nil {
			return nil, err
		}
	}
	if again == atMostOnce {
		ctx = rpc.Untraced(ctx)
	}
	change := &late.Change{Limit: limit}
	directory, doubtful := c.directory.Get, false
	err = c.retrying(ctx, func() error {
		d, err := directory(ctx)
		directory = c.directory.Refresh
		if err != nil {
			return err
		}
		if d.Leader == "" {
			return errs.New(errs.Unreachable, "no master leads the cluster: check that most of its masters are running")
		}
		if late.CarrierOf(request) != nil && (again == atMostOnce || c.options.Prompt != nil) {
			began := time.Now()
			reply, err = sendOwnChange(ctx, c, change, d.Leader, method, *request, c.judgeLeader(d.Leader))
			if takesLaterWrites(string(method)) && errs.Is(err, errs.Busy) {
				limit.Lengthen(time.Since(began))
			}
		} else {
			reply, err = watched(ctx, c, d.Leader, method, request, c.judgeLeader(d.Leader))
		}
		if again == atMostOnce {
			return err
		}
		doubtful = doubtful || err != nil && !errs.KindOf(err).Refused()
		return harmless(err)
	})
	if err != nil && doubtful && again == idempotent {
		err = errs.New(errs.Unknown, "%w", err)
	}
	return reply, err
}

// judgeLeader lets a live master take as long as it needs, as to compact a table.
func (c *Client) judgeLeader(addr string) judge {
	var deafSince time.Duration
	return func(ctx context.Context, silent time.Duration) error {
		if c.answers(addr) {
			deafSince = silent
			return nil
		}
		d, err := c.directory.Refresh(ctx)
		if replaced := err == nil && d.Leader != "" && d.Leader != addr; replaced || silent-deafSince >= timeout {
			return errs.New(errs.Unknown, "the master at %s has stopped answering", addr)
		}
		return nil
	}
}
