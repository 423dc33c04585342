package main

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A blow is one kind of fault: steps such as "kill server", after which all is left so for up to
// some seconds, and at least half of that. No step strikes a node that an earlier one did.
type blow struct {
	cost    cost
	seconds int
	steps   string
}

var blows = []blow{
	{recovery, 4, "kill server"},
	{recovery, 3, "pause server"},
	{recovery, 14, "pause server"},
	{recovery, 4, "kill server, kill store"},
	{recovery, 14, "pause server, pause store"},
	{recovery, 4, "kill server, wait, kill server"},
	{recovery, 12, "pause leader, kill server"},
	{recovery, 4, "kill server, wait, kill leader"},
	{recovery, 1, "kill all"},
	{recovery, 70, "kill all, wait, start all, kill store"},
	{blackout, 14, "pause master, pause master"},
	{stall, 2, "term server"},
	{stall, 2, "term store"},
	{stall, 2, "term leader"},
	{stall, 6, "kill store"},
	{stall, 6, "kill leader"},
	{stall, 12, "pause store"},
	{stall, 12, "pause leader"},
	{stall, 12, "pause master"},
	{stall, 1, "wipe master"},
	{stall, 1, "wipe store"},
}

// strike deals every blow once, in an order drawn from the seed, and then begins again.
func (cl *cluster) strike(ctx, running context.Context) {
	dice := rand.New(rand.NewPCG(cl.seed, 2))
	for rest(running, 2*slack) {
		for _, i := range dice.Perm(len(blows)) {
			if !rest(running, slack+time.Duration(dice.Int64N(int64(5*time.Second)))) {
				return
			}
			cl.deal(ctx, running, blows[i], rand.New(rand.NewPCG(dice.Uint64(), 0)))
		}
	}
}

func (cl *cluster) deal(ctx, running context.Context, b blow, dice *rand.Rand) {
	spared := slices.Clone(cl.Nodes)
	dice.Shuffle(len(spared), func(i, j int) { spared[i], spared[j] = spared[j], spared[i] })
	leader := cl.awaitServed(ctx)
	f := fault{began: now(), cost: b.cost}
	var done []string
	for step := range strings.SplitSeq(b.steps, ", ") {
		action, whom, _ := strings.Cut(step, " ")
		victims := cl.Nodes
		if i := slices.IndexFunc(spared, func(n *node) bool { return n.Role == whom || whom == "leader" && n.Name == leader }); i >= 0 {
			victims, step = []*node{spared[i]}, step+" "+spared[i].Name
			spared = slices.Delete(spared, i, i+1)
		} else if whom == "leader" {
			continue
		}
		log.Print("fault: ", step)
		done = append(done, step)
		cl.act(action, victims, dice)
	}
	rest(running, time.Duration(float64(b.seconds)*(1+dice.Float64())/2*float64(time.Second)))
	f.ended, f.what = now(), strings.Join(done, ", ")
	cl.revive(ctx)
	if b.steps == "wipe store" { // Until its copies are rebuilt, the loss of another is not promised to be survived.
		cl.awaitSound(ctx)
		f.ended = now()
	}
	file, err := os.OpenFile(cl.faults, os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		_, err = file.WriteString(f.line())
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		log.Print("the fault is not recorded, so its waits will count as stalls: ", err)
	}
}

func (cl *cluster) act(action string, victims []*node, dice *rand.Rand) {
	switch action {
	case "wait":
		time.Sleep(time.Duration(dice.Int64N(int64(time.Second))))
	case "pause":
		send(syscall.SIGSTOP, victims...)
	case "term":
		end(syscall.SIGTERM, victims...)
	case "kill":
		end(syscall.SIGKILL, victims...)
	case "start":
		for _, n := range victims {
			cl.start(n)
		}
	case "wipe":
		end(syscall.SIGKILL, victims...)
		if err := os.RemoveAll(victims[0].Dir); err != nil {
			log.Print("the wipe is not whole: ", err)
		}
	}
}

// awaitServed keeps one fault's outage from hiding the next one's stall. It returns the leading master.
func (cl *cluster) awaitServed(ctx context.Context) (leader string) {
	cl.insist(ctx, "waiting for every tablet to be served", nil, func(ctx context.Context) error {
		status, err := cl.native[0].Status(ctx)
		if err != nil {
			return err
		}
		if leader = status.Leader; status.Unserved > 0 {
			return errors.New("some are not")
		}
		return nil
	})
	return leader
}
