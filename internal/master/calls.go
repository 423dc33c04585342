package master

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/cluster/reassigned"
	"github.com/terntables/tern/internal/master/balancer"
	"github.com/terntables/tern/internal/master/checker"
	"github.com/terntables/tern/internal/master/clustertime"
	"github.com/terntables/tern/internal/master/erasure"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/monitor"
	"github.com/terntables/tern/internal/master/offsitemgr"
	"github.com/terntables/tern/internal/master/replicas"
	"github.com/terntables/tern/internal/master/streams"
	"github.com/terntables/tern/internal/master/tables"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
)

func (m *master) handleCalls(calls *rpc.Server) {
	self := func(l *leader) *leader { return l }
	handle(m, calls, wire.CreateToken, self, (*leader).createToken)
	handle(m, calls, wire.ListTokens, self, (*leader).listTokens)
	handle(m, calls, wire.RevokeToken, self, (*leader).revokeToken)
	handle(m, calls, wire.Check, self, (*leader).check)
	handle(m, calls, wire.GetSettings, self, (*leader).getSettings)
	handle(m, calls, wire.ChangeInstances, self, (*leader).changeInstances)
	handle(m, calls, wire.SetSettings, self, (*leader).setSettings)
	handle(m, calls, wire.ChangeSettings, self, (*leader).changeSettings)
	handle(m, calls, wire.Drain, self, (*leader).drain)
	handle(m, calls, wire.RemoveMaster, self, (*leader).removeMaster)
	handle(m, calls, wire.ForgetStore, self, (*leader).forgetStore)
	handle(m, calls, wire.ForgetDisk, self, (*leader).forgetDisk)
	handle(m, calls, wire.ConfirmRecovery, self, (*leader).confirmRecovery)
	handle(m, calls, wire.ClaimBucket, self, (*leader).claimBucket)
	handle(m, calls, wire.GetStatusBeforeStop, self, (*leader).status)

	probeMaster.Handle(calls, m.probe)
	reassigned.Fetch.Handle(calls, m.reassigned)
	wire.HandleReadClock(calls, m.Clock)
	timeOf := func(l *leader) *clustertime.Service { return l.time }
	handle(m, calls, wire.ConfirmTime, timeOf, (*clustertime.Service).Confirm)

	tablesOf := func(l *leader) *tables.Manager { return l.tables }
	handle(m, calls, wire.CreateTable, tablesOf, (*tables.Manager).CreateTable)
	handle(m, calls, wire.AlterTable, tablesOf, (*tables.Manager).AlterTable)
	handle(m, calls, wire.DropTable, tablesOf, (*tables.Manager).DropTable)
	handle(m, calls, wire.ListTables, tablesOf, (*tables.Manager).ListTables)
	handle(m, calls, wire.Flush, tablesOf, (*tables.Manager).Flush)
	handle(m, calls, wire.Compact, tablesOf, (*tables.Manager).Compact)
	handle(m, calls, wire.DropTicket, tablesOf, (*tables.Manager).DropTicket)
	handle(m, calls, wire.DropRows, tablesOf, (*tables.Manager).DropRows)
	handle(m, calls, wire.CancelDrops, tablesOf, (*tables.Manager).CancelDrops)
	handle(m, calls, wire.CreateBackup, tablesOf, (*tables.Manager).CreateBackup)
	handle(m, calls, wire.GetBackup, tablesOf, (*tables.Manager).GetBackup)
	handle(m, calls, wire.GetBackupTable, tablesOf, (*tables.Manager).GetBackupTable)
	handle(m, calls, wire.ListBackups, tablesOf, (*tables.Manager).ListBackups)
	handle(m, calls, wire.ExpireBackup, tablesOf, (*tables.Manager).ExpireBackup)
	handle(m, calls, wire.DeleteBackup, tablesOf, (*tables.Manager).DeleteBackup)
	handle(m, calls, wire.RestoreTable, tablesOf, (*tables.Manager).RestoreTable)

	handle(m, calls, wire.ListDrops, func(l *leader) *erasure.Eraser { return l.eraser }, (*erasure.Eraser).ListDrops)
	m.handleOffsiteCalls(calls)
	m.handleStreamCalls(calls)

	balancerOf := func(l *leader) *balancer.Balancer { return l.balancer }
	handle(m, calls, wire.Split, balancerOf, (*balancer.Balancer).Split)
	handle(m, calls, wire.Move, balancerOf, (*balancer.Balancer).Move)
	handle(m, calls, wire.Merge, balancerOf, (*balancer.Balancer).Merge)

	handle(m, calls, wire.AcceptLoss, self, (*leader).acceptLoss)

	watcherOf := func(l *leader) *monitor.Watcher { return l.watcher }
	handle(m, calls, monitor.GetOverview, watcherOf, (*monitor.Watcher).Overview)
	handle(m, calls, wire.GetTop, watcherOf, (*monitor.Watcher).Top)
	handle(m, calls, monitor.GetHeat, watcherOf, (*monitor.Watcher).Heat)
	handle(m, calls, monitor.GetEvents, watcherOf, (*monitor.Watcher).ListEvents)
	handle(m, calls, monitor.GetTablets, watcherOf, (*monitor.Watcher).Tablets)
}

func (m *master) handleStreamCalls(calls *rpc.Server) {
	streamsOf := func(l *leader) *streams.Manager { return l.streams }
	handle(m, calls, wire.EnableStream, streamsOf, (*streams.Manager).Enable)
	handle(m, calls, wire.DisableStream, streamsOf, (*streams.Manager).Disable)
	handle(m, calls, wire.WatchStream, streamsOf, (*streams.Manager).Watch)
	handle(m, calls, wire.ReportReplica, streamsOf, (*streams.Manager).Report)

	replicasOf := func(l *leader) *replicas.Manager { return l.replicas }
	handle(m, calls, wire.GetReplica, replicasOf, (*replicas.Manager).Get)
	handle(m, calls, wire.ClaimReplica, replicasOf, (*replicas.Manager).Claim)
	handle(m, calls, wire.AdvanceReplica, replicasOf, (*replicas.Manager).Advance)
	handle(m, calls, wire.Promote, replicasOf, (*replicas.Manager).Promote)
	handle(m, calls, wire.Consistency, replicasOf, (*replicas.Manager).Consistency)
}

func (m *master) handleOffsiteCalls(calls *rpc.Server) {
	offsiteOf := func(l *leader) *offsitemgr.Manager { return l.offsite }
	handle(m, calls, wire.StartOffsite, offsiteOf, (*offsitemgr.Manager).StartCopy)
	handle(m, calls, wire.StopOffsite, offsiteOf, (*offsitemgr.Manager).StopCopy)
	handle(m, calls, wire.GetOffsite, offsiteOf, (*offsitemgr.Manager).Status)
	handle(m, calls, wire.TakePoint, offsiteOf, (*offsitemgr.Manager).TakePoint)
	handle(m, calls, wire.RestoreFromPoint, offsiteOf, (*offsitemgr.Manager).RestoreTable)
	handle(m, calls, wire.ReleaseSources, offsiteOf, (*offsitemgr.Manager).ReleaseSources)
	handle(m, calls, wire.DeletePin, offsiteOf, (*offsitemgr.Manager).DeletePin)
}

// worksWithoutStores has the calls by which a person examines and repairs a cluster whose storage nodes are down. Every
// other call is refused then, since the master cannot tell that from having been replaced: see files.Client.CheckTimeline.
var worksWithoutStores = []string{
	string(wire.GetStatus), string(wire.Check), string(wire.Drain), string(wire.ForgetStore), string(wire.ForgetDisk), string(wire.AcceptLoss),
	string(wire.RemoveMaster), string(wire.ConfirmRecovery), string(wire.ClaimBucket), string(wire.ConfirmTime),
	string(monitor.GetOverview), string(monitor.GetHeat), string(monitor.GetEvents), string(monitor.GetTablets), string(wire.GetTop),
}

// listsRecords has the calls whose answers say that whatever they leave out does not exist.
var listsRecords = []string{string(wire.ListTables), string(wire.ListBackups), string(wire.ListTokens)}

// showsCluster has the calls that say how the cluster is. A leader that has lost etcd does not know.
var showsCluster = []string{
	string(wire.GetStatus), string(wire.Check), string(wire.GetTop), string(monitor.GetOverview), string(monitor.GetHeat), string(monitor.GetTablets),
}

// awaitsFounding has the calls that would be answered wrongly, or undone, while a cluster has yet to get the records of an off-site point.
var awaitsFounding = []string{
	string(wire.CreateTable), string(wire.DropTable), string(wire.ListTables), string(wire.ClaimReplica),
	string(wire.CreateToken), string(wire.ListTokens), string(wire.RevokeToken),
	string(wire.GetSettings), string(wire.SetSettings), string(wire.ChangeSettings),
}

// handle has a part of the leader answer a method, while the master leads. The call
// ends with the term, when its caller hangs up, or as lead.Patiently says.
func handle[Part, Request, Reply any](m *master, calls *rpc.Server, method rpc.Method[Request, Reply],
	part func(*leader) Part, f func(Part, context.Context, *Request) (*Reply, error),
) {
	method.HandleLong(calls, func(ctx context.Context, request *Request) (_ *Reply, err error) {
		if slices.Contains(showsCluster, string(method)) {
			if err := m.explainWithoutEtcd(ctx); err != nil {
				return nil, err
			}
		}
		l := m.leading.Load()
		if l == nil {
			return nil, cmp.Or[error](m.hold.Refuse(request), errs.New(errs.NotServing, "%s is not the leading master", m.Name))
		}
		ctx, cancel := lead.Within(ctx, l.Ctx)
		defer cancel()
		defer func() { err = l.explained(err) }()
		if !slices.Contains(worksWithoutStores, string(method)) {
			if err := m.files.CheckRecords(ctx); err != nil {
				return nil, err
			}
			defer func(ctx context.Context) { // Before it says that something is absent. The call may have waited through a restore of etcd.
				if errs.Is(err, errs.NotFound) || err == nil && slices.Contains(listsRecords, string(method)) {
					err = cmp.Or(m.files.CheckRecords(ctx), err)
				}
			}(ctx)
		}
		if slices.Contains(awaitsFounding, string(method)) {
			if err := l.offsite.AwaitFoundingTables(ctx); err != nil {
				return nil, err
			}
		}
		if carrier := late.CarrierOf(request); carrier != nil {
			received, err := m.late.Receive(ctx, carrier.Validity)
			if err != nil {
				return nil, err
			}
			defer received()
			var end func()
			ctx, end = m.late.WithStop(ctx, carrier.Validity)
			defer end()
		}
		if string(method) == string(wire.Check) { // It takes as long as its audit, and bounds its own waits.
			return f(part(l), ctx, request)
		}
		harmless := string(method) == string(wire.Flush) || string(method) == string(wire.Compact)
		return lead.Patiently(ctx, harmless, func(ctx context.Context) (*Reply, error) {
			if !slices.Contains(changesRecords, string(method)) {
				return f(part(l), ctx, request)
			}
			var reply *Reply
			err := l.durably(ctx, slices.Contains(worksWithoutStores, string(method)), func(ctx context.Context) (err error) {
				reply, err = f(part(l), ctx, request)
				return err
			})
			return reply, err
		})
	})
}

// reassigned gives only hints, so it need not wait for the storage nodes as handle does.
func (m *master) reassigned(_ context.Context, request *reassigned.Request) (*reassigned.Reply, error) {
	if l := m.leading.Load(); l != nil {
		return l.assigner.Reassigned(request), nil
	}
	return nil, errs.New(errs.NotServing, "%s is not the leading master", m.Name)
}

// explained says why a call was cancelled, if that was for the end of the term. The error keeps its kind.
func (l *leader) explained(err error) error {
	if l.Ctx.Err() == nil || !errors.Is(err, context.Canceled) {
		return err
	}
	told := errs.From(err)
	told.Message = fmt.Sprintf("%s stopped leading during the call (%v): %s", l.master.Name, context.Cause(l.Ctx), told.Message)
	return told
}

func (l *leader) check(ctx context.Context, _ *rpc.None) (*wire.CheckReply, error) {
	restoring := l.offsite.AwaitFoundingTables(ctx) != nil
	damagedReads := l.serverMgr.DamagedReads()
	reply, err := checker.Run(ctx, l.serverMgr, l.assigner, l.replicationMgr, l.time)
	if err == nil {
		l.alarms.damagedFiles.Store(int64(reply.Unreadable))
		l.alarms.checkedReads.Store(damagedReads)
	}
	if err == nil && restoring {
		reply.Problems = append(reply.Problems, "a restore from an off-site copy may have yet to make its tables: tern offsite status says more")
	}
	return reply, err
}

// acceptLoss takes the name of a server, or the URL of an off-site copy.
func (l *leader) acceptLoss(ctx context.Context, request *wire.NodeName) (*rpc.None, error) {
	if strings.Contains(request.Name, "://") {
		return nil, l.offsite.AcceptLoss(ctx, request.Name)
	}
	return l.serverMgr.AcceptLoss(ctx, request)
}

func (l *leader) forgetStore(ctx context.Context, request *wire.NodeName) (*rpc.None, error) {
	return nil, l.replicationMgr.Forget(ctx, request.Name)
}

func (l *leader) forgetDisk(ctx context.Context, request *wire.NodeName) (*rpc.None, error) {
	return nil, l.replicationMgr.ForgetDisk(ctx, request.Name)
}

// confirmRecovery never claims the bucket: a copy of a cluster is asked for this too, and it may be given twice.
func (l *leader) confirmRecovery(ctx context.Context, _ *rpc.None) (*rpc.None, error) {
	return nil, lead.Halfway(l.AsLeader.ReleaseDeletes(ctx))
}

func (l *leader) claimBucket(ctx context.Context, _ *rpc.None) (*rpc.None, error) {
	held, err := l.Registry.DeletesHeld(ctx)
	if err != nil {
		return nil, err
	}
	if held != "" { // Until then the status does not say whether this may be a copy.
		return nil, errs.New(errs.Precondition, "check the tables and run tern confirm-recovery without --claim-bucket first: %s", held)
	}
	if err := l.collector.ClaimBucket(ctx); err != nil {
		return nil, lead.Halfway(err)
	}
	_, _ = l.Registry.NotePlace(ctx, l.master.Name, l.master.Place) // If this fails, keepPlaceNoted does it within a second.
	return nil, nil
}
