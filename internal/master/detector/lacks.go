package detector

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/heartbeat"
)

// lacksAlone says what a member has reported out of its reach, if most of some other servers reach that.
func lacksAlone(ctx context.Context, servers *servermgr.Manager, m *servermgr.Member) string {
	switch report := m.Report(); {
	case len(report.MissedStores) > 0 && missesStoresAlone(ctx, servers, m, report.MissedStores):
		return "it cannot reach storage nodes that it needs, and others can"
	case report.MissedBucket != control.BucketFaults{} && missesBucketAlone(servers, m, report.MissedBucket):
		return "it cannot reach the bucket, or has the wrong keys for it, and others can use it"
	}
	return ""
}

func missesStoresAlone(ctx context.Context, servers *servermgr.Manager, m *servermgr.Member, stores []string) bool {
	others := slices.DeleteFunc(servers.Willing(), func(other *servermgr.Member) bool { return other == m })
	return mostOfSome(others, func(other *servermgr.Member) bool {
		silent, err := heartbeat.CallReach(ctx, servers.Pool, other.Addr, stores)
		return err == nil && slices.Contains(*silent, false)
	})
}

// missesBucketAlone has the member try again beside the others, since its report may be from an outage that has ended.
// It gets more time than they do, so a bucket that is slow for all blames nobody.
func missesBucketAlone(servers *servermgr.Manager, m *servermgr.Member, missed control.BucketFaults) bool {
	better := func(faults control.BucketFaults) bool {
		return missed.Reads && !faults.Reads || missed.Writes && !faults.Writes
	}
	doesBetter := func(server *servermgr.Member, within time.Duration) bool {
		ctx, cancel := context.WithTimeout(servers.Ctx, within)
		defer cancel()
		faults, err := control.TryBucket.Call(ctx, servers.Pool, server.Addr, &rpc.None{})
		return err == nil && better(*faults)
	}
	recovered := make(chan bool, 1)
	go func() { recovered <- doesBetter(m, heartbeat.ReachTimeout+time.Second) }()
	others := slices.DeleteFunc(servers.Willing(), func(other *servermgr.Member) bool { return other == m || !better(other.Report().MissedBucket) })
	othersDo := mostOfSome(others, func(other *servermgr.Member) bool { return doesBetter(other, heartbeat.ReachTimeout) })
	return !<-recovered && othersDo
}

// mostOfSome reports whether most of a few of the members pass a test.
func mostOfSome(members []*servermgr.Member, passes func(*servermgr.Member) bool) bool {
	asked := someOf(members)
	return 2*len(slices.DeleteFunc(parallel.Map(witnesses, asked, passes), func(ok bool) bool { return !ok })) > len(asked)
}
