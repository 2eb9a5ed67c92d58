# A receiver was deaf behind a port forwarder

**How it showed.** After the detector's power cut the receiver took nothing more, and `connected` stayed 1.

**Cause.** An idle receiver sent only TCP's probes, which a forwarder answers itself.

**Fix.** After 2 s of silence it pings, which a forwarder passes on. Two things follow from that.

- TCP does not probe while it has data unacknowledged, and repeats data only at doubling intervals. A ping that falls into a cut would so make a direct connection slow to recover. The ping therefore follows just after a probe that was answered.
- A forwarder accepts every knock. If TCP answers and the ping does not, only ZeroMQ's greeting counts as an answer. The connection is given up only after TCP has had time for two repeats, since it may be alive with a queue behind it.

So behind a forwarder a restart is noticed at the forwarder's next repeat, which can take two minutes. Opening a second connection beside the old one would be sooner, but would split a Stream V1 series if both lived.
A detector before ZMTP 3.1 answers no ping, and the guide rules a forwarder out for it.

The receiver also dropped every error of a connect but a refusal, so a mistyped name was never reported. It now logs each cause once.

**Test.** `scripts/repro/interfaces/receiver-is-deaf-behind-a-port-forwarder` and `receiver-hides-why-it-cannot-connect`, and the planted flaws `ReceiverTrustsTcpProbes` and `ReceiverHangsUp`.
