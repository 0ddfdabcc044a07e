# The checker of `trial` was wrong in two ways, and a marked test could show no fix

**Found by** a model-run reading of the run on 100 validators at ee4f8228.

## A full table was called a violation

The model took rows to be free and plenty. `banks.count` is for each worker and phase, so that run opened over 15,000 rows and filled the public half of the table. Ordering rightly answered `table_full`, and the checker reported each answer.
The model of credit now counts the rows, with those of operators and new node keys, and demands `table_full` exactly when the table has no room. `TestATableIsFullExactlyWhenTheModelHasCountedItsRows` moves the first refusal one row each way.

## A client outlived its network

After the drain the generator gave its subscribers 30 s, and only then stopped retrying. The next run's validators had the same addresses by then, refused 807 old payments as `wrong_network`, and the report counted each as a reply that does not verify.
The generator now shuts its books and ends its requests first. The test is `TestRequestsEndBeforeTheSubscribersDo`.

## A container's restart

`TestAContainersRestartBesideAnAbsentQuarterIsNoHalt` erased the memo, and demanded that the chain go on. `TestARebootBesideAnAbsentQuarterWaitsForItOrForTheOperator` gives the engine the same input and demands the opposite, so no program could pass both.
Giving the scene the kernel's identity of the boot would tell the two apart, but no safe rule can use it: a volume can be rolled back while its container is stopped, within one boot, and only the memo shows that.
What a release can do is to keep the memo in the files that it ships. `TestEveryShippedDeploymentKeepsTheMemoAcrossARestart` replaces the marked test, and the known issue stays for containers that are started otherwise.
