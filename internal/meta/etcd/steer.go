package etcd

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/meta/kv"
)

// Calls go to the members in turn. One that is frozen, or cut off, keeps its
// connections open, and gRPC takes 13 s to give up on it. Meanwhile every third call
// would hang, and a watch would be silent. So a call that is slow makes the client
// ask who is there, and leave out those who are not. So does news of other members.
//
// But a thousand nodes that each dial every member, or read all their mirrors again, are
// what makes calls slow. So roll calls are paced, and judge a member by the quickest.

const (
	// slowAfter is far more than a call or a roll call takes, and far less than a lease.
	slowAfter = 400 * time.Millisecond
	// rollCallEvery is how soon a member that was left out is used again.
	rollCallEvery = 2 * time.Second
	// laggard is how many times as long as the quickest member another may take.
	laggard = 8
)

// begin returns the context for one call.
func (c *Client) begin(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	alarm := time.AfterFunc(slowAfter, c.slow.Raise)
	return ctx, func() { alarm.Stop(); cancel() }
}

// Follow makes the client use the members that etcd has from now on, and not only those that it was given. They can
// then all be replaced while it runs. But an address that etcd advertises, such as localhost:2379, may lead to another
// etcd here, and two with default settings have the same IDs. So belongs must first find the caller's own records there.
func (c *Client) Follow(belongs func(context.Context, kv.Store) bool) { c.belongs.Store(&belongs) }

// followVoters sends the voters' addresses to c.found, every kv.FollowEvery until ctx ends. It runs beside steer,
// so that a slow answer delays no roll call, and a stream of roll calls does not keep it from asking.
func (c *Client) followVoters(ctx context.Context) {
	for pause := kv.FollowEvery; backoff.Sleep(ctx, pause) == nil; {
		if c.belongs.Load() == nil {
			continue
		}
		members, err := c.Members(ctx)
		if err != nil {
			pause = rollCallEvery
			continue
		}
		pause = kv.FollowEvery
		voters := voterAddrs(members)
		c.voters.Store(&voters)
		select {
		case c.found <- voters:
		case <-ctx.Done():
		}
	}
}

// Voters returns the addresses of the members as etcd last listed them, if the client follows them. The caller must not modify them.
func (c *Client) Voters() []string {
	if voters := c.voters.Load(); voters != nil {
		return *voters
	}
	return nil
}

// Try has the client also try members that it has heard of in some other way, until etcd lists its members again.
func (c *Client) Try(ctx context.Context, addrs []string) {
	known := c.Voters()
	if unknown := without(addrs, known); len(unknown) > 0 {
		c.clusterID.Store(0) // A recovery may have given them another.
		select {
		case c.found <- slices.Sorted(slices.Values(slices.Concat(known, unknown))):
		case <-ctx.Done():
		}
	}
}

// voterAddrs returns their client addresses in order.
func voterAddrs(members []*etcdserverpb.Member) (addrs []string) {
	for _, m := range members {
		if !m.IsLearner && len(m.ClientURLs) > 0 {
			addrs = append(addrs, HostPort(m.ClientURLs[0]))
		}
	}
	slices.Sort(addrs)
	return addrs
}

// steer runs until ctx ends, and then closes the connections.
func (c *Client) steer(ctx context.Context, given []string) {
	closeOld := func() {}
	defer func() { closeOld(); _ = c.Raw().Close() }()
	c.steering.Go(func() { c.followVoters(ctx) })
	var recheck <-chan time.Time // Set while a voter is left out.
	for used, voters := given, slices.Sorted(slices.Values(given)); ; {
		select {
		case <-c.slow:
		case latest := <-c.found:
			if slices.Equal(latest, voters) {
				continue
			}
			voters = latest
		case <-recheck:
			if len(c.answering(ctx, given, without(voters, used))) == 0 {
				recheck = time.After(rollCallEvery)
				continue
			}
		case <-ctx.Done():
			return
		}
		present := c.rollCall(ctx, given, voters)
		recheck = nil
		if len(present) < len(voters) {
			recheck = time.After(rollCallEvery/2 + rollCallEvery) // After the pause below.
		}
		if !slices.Equal(present, used) {
			if fresh, err := c.connect(present, c.guarding(without(present, given))...); err == nil {
				old := c.current.Swap(fresh)
				// Closing ends the calls that are stuck, and moves the watches. If no member has
				// gone, none is stuck, and they may end by themselves unless one goes meanwhile.
				closeOld()
				closeOld = sync.OnceFunc(func() { _ = old.Close() })
				if len(without(used, present)) == 0 {
					time.AfterFunc(CallTimeout, closeOld)
				} else {
					closeOld()
				}
				used = present
			}
		}
		_ = backoff.Sleep(ctx, rollCallEvery/2)
	}
}

func without(addrs, others []string) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return slices.Contains(others, addr) })
}

// rollCall returns an address for each voter that answers, or all that may be used if there is no choice.
func (c *Client) rollCall(ctx context.Context, given, voters []string) []string {
	all := slices.Concat(given, without(voters, given))
	if len(all) == 1 {
		return all
	}
	if present := c.answering(ctx, given, all); len(present) > 0 {
		return present
	}
	trusted := func(addr string) bool {
		_, vetted := c.vetted.Load(addr)
		return vetted || slices.Contains(given, addr)
	}
	// Its own members refuse a client whose requirement is of a timeline that has ended. It must reach one to hear of the next.
	c.answering(kv.Unchecked(ctx), given, slices.DeleteFunc(slices.Clone(all), trusted))
	return slices.DeleteFunc(all, func(addr string) bool { return !trusted(addr) })
}

// memberOf names a member of some etcd cluster.
type memberOf struct{ cluster, member uint64 }

// vet reports whether the member that has answered at an address is of the client's own etcd. Only reads reach one that is not.
func (c *Client) vet(ctx context.Context, addr string, answered memberOf) bool {
	if known, _ := c.vetted.Load(addr); known == answered {
		return true
	}
	own := c.clusterID.Load()
	if c.vetted.Delete(addr); own != 0 && own != answered.cluster || !c.hasOwnRecords(ctx, addr) {
		return false
	}
	c.vetted.Store(addr, answered)
	return true
}

// hasOwnRecords asks the function that Follow was given, over a connection of its own.
func (c *Client) hasOwnRecords(ctx context.Context, addr string) bool {
	belongs := c.belongs.Load()
	if belongs == nil {
		return false
	}
	connection, err := c.connect([]string{addr})
	if err != nil {
		return false
	}
	defer func() { _ = connection.Close() }()
	return (*belongs)(kv.Unchecked(ctx), Over(connection))
}

// guarding checks each new connection to the learned addresses before it carries a call. gRPC reconnects by itself, and
// another etcd may have taken the address since it passed vet. If one takes it after the check, the connection has broken.
func (c *Client) guarding(learned []string) []grpc.DialOption {
	if len(learned) == 0 {
		return nil
	}
	return []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil || !slices.Contains(learned, addr) || c.hasOwnRecords(ctx, addr) {
			return conn, err
		}
		_ = conn.Close()
		return nil, fmt.Errorf("the etcd at %s has not shown this cluster's records", addr)
	})}
}

// answering returns one of the addresses for each member that answers in good time, and was given or passes vet.
func (c *Client) answering(ctx context.Context, given, all []string) (present []string) {
	asker, err := c.connect(given) // Status dials by itself, and must not wait for guarding.
	if err != nil {
		return nil
	}
	defer func() { _ = asker.Close() }()
	vetting, stop := context.WithTimeout(ctx, CallTimeout) // That is done once for a member, and says nothing of its speed.
	defer stop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, timeout := time.Now(), time.AfterFunc(slowAfter, cancel)
	defer timeout.Stop()
	firstAnswer := sync.OnceFunc(func() { timeout.Reset(max(slowAfter, laggard*time.Since(began)) - time.Since(began)) })
	answered := make([]memberOf, len(all)) // A member may have two addresses.
	var calls sync.WaitGroup
	for i, addr := range all {
		calls.Go(func() {
			if status, err := asker.Status(ctx, addr); err == nil && !status.IsLearner {
				firstAnswer()
				if member := (memberOf{status.Header.ClusterId, status.Header.MemberId}); slices.Contains(given, addr) || c.vet(vetting, addr, member) {
					answered[i] = member
				}
			}
		})
	}
	calls.Wait()
	clusters := map[string]uint64{}
	for i, id := range answered {
		if id.member != 0 && slices.Index(answered, id) == i {
			present, clusters[all[i]] = append(present, all[i]), id.cluster
		}
	}
	return c.withoutStrays(vetting, present, clusters)
}

// HostPort returns the address in one of a member's URLs.
func HostPort(url string) string { return url[strings.LastIndex(url, "/")+1:] }
